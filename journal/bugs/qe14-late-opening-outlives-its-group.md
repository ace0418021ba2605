# QE14 and QE15: A queue outlived its group, and a start by age took in older jobs

A model found the first by reading, and showed it in the simulator. Another saw the second, testing 0.6.0 on real processes.

| seen | cause | fix |
|---|---|---|
| QE14: A deleted group kept a queue in an added partition. Nothing could delete it, and a new group of that name would have gone on in it. | A leader opens the queues that a stream's other partitions lack. Its request was held up in a link while the whole deletion passed. | After such an opening it asks the coordinator again, and deletes what it opened if the starts are gone. |
| QE15: With `by_duration:PT1H`, a job of two hours ago was delivered. | The queue began at the first batch that had a record in time. | It begins at that record. |

**Tests.** `ShareApisTest.anAddedPartitionsLateOpeningLeavesNoQueueOfADeletedGroup`, `QueuesTest.aStartByTimePassesOverTheOlderJobsOfItsBatch`.

**Limits.** The first fix needs the opening node to live until it has asked again. The second looks at a batch's first MiB, and only if the partition has a leader.
