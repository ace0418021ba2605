# A node in a minority said that it reached none of its peers

**Found by** a tester, which is a model.

**How it showed.** `/readyz` said "This node can reach none of its peers" on a node that did reach one. The status and HTTP reads had the same text.

**Cause.** A node counts as cut off if it is in a minority and leads nothing. The text described only a node that is alone.

**Fix.** All three say "too few of its peers".

**Test.** `StatusTest.aNodeThatReachesOnePeerOfFourSaysThatThoseAreTooFew`.
