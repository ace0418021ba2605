# QE7, LD5 and K19: Caches, deleted streams and dying jobs took what live jobs need

Models found QE7 and LD5, testing 0.6.0 on real processes. K19 was a stated limit.

| seen | cause | fix |
|---|---|---|
| QE7: new groups got 409 on a node with 40 queues | Jobs that were read ahead counted in the room for queues. | They have a share of their own, which refuses nothing. |
| LD5: after seven deleted streams, no queue could be made | A hidden stream's queues kept their 20 KiB for jobs that could never come. | They are charged 2 KiB, and for what they hold. |
| K19: a missing dead-letter stream stopped a queue after 2,000 dead jobs | Dying jobs used up its locks. | 10,000 use up none, while half the room is free. |

**Left at first.** Ten times as many deleted streams still fill the room, and the refusal does not name them. Each dying job takes memory, so some number of them must stop a queue.

**Tests.** `QueuesTest.whatIsReadAheadTurnsNoQueueAway`, `QueueCrossingsTest.aDeletedStreamsQueuesLeaveRoomForOthers`, `DeadLettersTest.jobsThatWaitForTheirLettersHoldUpNoOthers`. **Cost:** up to a sixty-fourth of the memory.

## The second attempt

**LD5.** A deleted stream's partition now keeps only its windows, and no leader's state for them. The first 2 KiB, which are eight idle queues, count as a part of the replica, and replicas have a limit of their own. Further queues are charged 1 KiB each, and the refusal names deleted streams. Test: `QueueWaitsTest.anyNumberOfDeletedStreamsLeaveRoomForAQueue`.

**K19.** Dying jobs count by runs, and beyond 1,000 runs neighbours are joined. So any number may fail in a row, as when what the workers call is down. Test: `DeadLettersTest.neighboursThatDieOneByOneHoldUpNoOthers`.
Jobs that die apart still take memory each, on every replica. Beyond some number the queue must stop or forget them, and it stops. That is `anyNumberOfScatteredJobsThatWaitForTheirLettersHoldUpNoOthers`.
