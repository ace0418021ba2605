# RE3: A replay read the log again for each long transaction

**Found by** a tester, a model.

**How it showed.** After 256 aborts in a partition, the endings of older transactions must be found in the log. With 20 that overlapped, one replay read the log many times over.

**Cause.** A search stopped at the marker that its reader needed, and dropped what it knew of the transactions that had begun on the way. The next search read the same stretch again.

**Fix.** The next search takes over from the last, if that has passed its offset (`MarkerSearch`). What the last was still seeking counts towards the room for endings, and is dropped with them.

**Test.** `LongTransactionsTest.aReplayReadsTheLogOnlyAFewTimesThoughManyAbortsHaveFollowed`.

**Cost.** None. Readers that replay far apart in one partition, through one node, still displace each other's search.
