# TD5: Two searches by time stop a node's other searches

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Two searches in 2 GB of transactions with past times held up one in another stream for 97 s, though their clients had gone.

**Cause.** The scan that [KA7](ka7-time-search-finds-marker.md) added kept one of two turns to its end.

**Fix.** Each read takes a turn of its own, and a search ends with its connection.

**What is left.** The search itself is as slow: 44 s for 1 GB, with reads of 2 ms. That takes an index of times that leaves markers out.

**Test.** `TransactionApisTest.searchesThatReadALongLogTakeTurnsWithOthers`.
