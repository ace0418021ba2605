# TK2: A node that moves during an upgrade takes itself for a copy

**Found by** a tester, a model, after 0.4.0.

**How it showed.** An upgraded node got a new peer port beside two nodes of 0.4.0, and stopped using the bucket.

**Cause.** J2's fix needs a peer whose signature has its present address. Those of 0.4.0 have none.

**Fix.** A peer that is up and signed with no address vouches too. A damaged address still does not.

**Cost.** A copy of a half-upgraded cluster is not noticed. Its nodes of 0.4.0 use the bucket in any case.

**Test.** `LostBucketTest.oneNodeThatHasMovedGoesOnUsingTheBucketBesidePeersThatSignWithNoAddress`.
