# GU7, LE15: One SUBSCRIBE fills the heap, or breaks the links between nodes

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A reader that was behind in 750 partitions added 16 long filters, and its session grew beyond the largest frame.

**Cause.** A filter's text is saved for each partition in which it begins ahead of the cursor. Those bytes were in no budget.

**Fix.** A session's weight includes four copies of what is saved of it, until 10 s after its connection has ended. A subscription that would take the saved session over 4 MiB is refused. An index in place of the text would be smaller, but 0.4.0 could not read it.

**Cost.** A cursor weighs about a tenth more.

**Test.** `MqttSubscriberMemoryTest.longFiltersOnManyPartitionsThatAreBehindCountWithAllThatIsSavedOfThem`.
