# KC6: One kafkajs consumer that pauses and resumes shuts others out

**Found by** a model, testing 0.6.0.

**How it showed.** It paused and resumed 1,500 partitions five times a second. Its gateway then closed 126 of 183 new consumers.

**Cause.** Each resume made new cursors, and each began a long poll of 10 s at its leader. A poll outlived its cursor, and its charge was never refused.

**Fix.** `ForwardedPolls` keeps one poll for each connection and partition, which the next cursor inherits. It counts for the session's user until it ends.
That does not bound clients that connect again and again, so a poll also needs two fifths of the room to be free. None of 627 new consumers was then closed.

**Cost.** A partition that gets no poll is asked about at each fetch, so its messages can wait for the fetch's `maxWaitTimeInMs`.

**Test.** `GatewayTest.consumerThatPausesAndResumesShutsNoOtherOut`, and the two after it.
