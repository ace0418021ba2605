# KE2: Many searches at once for large messages got 503

**Found by** a tester, a model.

**How it showed.** 25 clients asked one node for a key with 400 KB in each of 32 partitions. Some got 503, though nothing was down.

**Cause.** If a partition's messages came while other searches had the node's room, the partition counted as unavailable.

**Fix.** The search drops those messages, waits until there is room, and asks that partition again (`StreamSearch`). It holds nothing while it waits, and a search that holds something never waits.

**Test.** `KeyRoutesTest.manySearchesAtOnceForLargeMessagesAreAllAnswered`.

**Cost.** Such a search reads twice. It still gets 503 after 10 s with no room, or if clients leave the node's answers unread.
