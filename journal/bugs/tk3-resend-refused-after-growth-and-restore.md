# TK3: After a restore, lost messages whose keys had moved cannot be sent again

**Found by** a tester, a model, on 0.4.0 and later.

**How it showed.** A stream grew from two partitions to three, and the backup had only the new one's messages. Of 48 lost messages, the 12 whose keys had moved got 409 `sequence-used`.

**Cause.** `Survey.place` sends such a message to its present partition, which has higher numbers, and `SpreadComparison` does not find it there.

**Fix.** None yet.

**Test.** None yet.
