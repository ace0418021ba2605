# RY1: A search for markers need never end in a busy stream

**Found by** a model, by reading.

**How it showed.** It was not seen on real nodes. A set-aside file would wait for as long as producers wrote as fast as the search read, and would hold up its node's drain.

**Cause.** `Attempt.scan` went on until a page reached the partition's present end.

**Fix.** It ends where the partition ended at its first page. The search for a lost batch's marker had a loop of its own, and now uses the same scan.

**Test.** `ReturnedMessagesTest.aScanEndsThoughItsPartitionGrowsAsFastAsItIsRead`.

**Cost.** None.
