# J49: A node that reaches few others finds a relay late

**Found by** a model, as what the fix of [N76](n76-lone-start-finds-no-relay.md) had left.

**How it showed.** A node that reached one other of 31 saved nothing for over 2 s.

**Cause.** It tried eight others every 5 s.

**Fix.** A node with no link dials up to 128 others once, and gives those calls up at its first link. It does not while any handshake is under way: a swamped seed has no link either, and had up to twice the connections in a mass start.
An earlier try had failed only because the test killed the node before it had saved the metadata, so that it knew no relay's address.

**Cost.** Up to 128 attempts to connect every 5 s, from a node that is cut off.

**What is left.** A node that dies before it first saves the metadata knows only its seeds, and finds no other relay. The test waits 3 s before the first crash for that reason.

**Test.** `StallsTest.nodeThatReachesOnlyOneOtherWritesThroughItWithinTwoSeconds`.
