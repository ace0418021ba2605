# J24: A fenced producer's batch is stored

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Eight of eight messages that were refused as fenced reached a consumer with `read_uncommitted`.

**Cause.** A connection that its coordinator had accepted within a second stored its batches while it asked.

**Fix.** Every batch waits for its coordinator. `Enrolment` is deleted.

**Cost.** A transaction takes three rounds instead of two, and a connection's publishes wait for the coordinator one after another. In a tester's trial of this rule, with two Java producers and 2 ms fsyncs on a busy machine, commits a second fell from 221 and 243 to 159 and 168.

**Test.** `TransactionsTest.aBatchThatComesJustAfterItsProducerWasFencedIsNotStored`.
