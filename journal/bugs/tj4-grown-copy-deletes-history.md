# TJ4: A new node lets a copy delete the original's history

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A fourth node joined a copy, whose first three then restarted. After a deletion there, the original read none of its 100 messages.

**Cause.** The rule looked for signs of a move, and a new node with no controller saw none. So it signed, and then vouched for the others.

**Fix.** The rule asks for proof instead (`Signatures.siteOf`). Once any signature has an address, a node uses the bucket only if it, or a peer that is up, is at the address with which it signed.

**Cost.** A new node first uses the bucket when it has heard from the controller.

**Test.** `LostBucketTest.aCopyOfTheClusterLeavesTheBucketAloneThoughANodeJoinsIt`.
