# W3: A woken leader gives a stale end over HTTP

**How it showed.** A leader was paused and replaced. On waking it answered pages, searches by time and descriptions with its old `endOffset`, so a reader believed that it had everything.
A description could be stale with no fault too, since it came from a cached report.

**Cause.** Only a read beyond the end was confirmed by ReadIndex.

**Fix.** `FetchRouter` confirms the leadership before every read and search. `ConfirmedEnds` does so for each partition in a description, and takes the offsets afterwards.
A Kafka fetch's high watermark was stale in the same way, and `kcat -e` takes it for the end. `FetchCursor` now confirms the leader before it first gives one, and after each standstill of the node. It gives none once the leadership has ended.
The first two give up after 2 s, on the asking loop. [Confirmed answers](confirmed-answers.md) lists the other routes.

**Test.** `StaleAnswersTest`, and `UnconfirmedAnswersTest` for fetches. The simulator now checks the end offset of every such read in its random runs.

**Cost.** A round trip to one follower for each HTTP page or burst of events. Describing a stream wakes its idle partitions for a moment. A Kafka fetch waits for a round trip, and 50 ms at most, when it names a partition that the connection's last fetch did not.

**Left.** A leader that has just been cut off gives the consumers that are already reading from it too low a high watermark, until it notices (`leaderThatIsCutOffDoesNotTellItsReadersOfTheEnd`).
