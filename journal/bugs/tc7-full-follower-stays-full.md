# TC7: A follower that fills up while the bucket is down stays full

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After the bucket was back, the other replicas had room again, and the full follower never caught up.

**Cause.** A full follower is sent no messages. The entries which say that its own are archived came behind such messages.

**Fix.** A leader sends a full follower a snapshot once the bucket has more than that follower, as it does for an empty one.

**Cost.** That follower loses its local copy of the history.

**Test.** `TieringTest.aFollowerThatFilledUpWhileTheBucketWasDownCatchesUp`.
