# QE14 and QE15: A queue outlived its group, and a start by age took in older jobs

A model found the first by reading, and showed it in the simulator. Another saw the second, testing 0.6.0 on real processes.

| seen | cause | fix |
|---|---|---|
| QE14: A deleted group kept a queue in an added partition. Nothing could delete it, and a new group of that name would have gone on in it. | A leader opens the queues that a stream's other partitions lack. Its request was held up in a link while the whole deletion passed. | After such an opening it asks the coordinator again, and deletes what it opened if the starts are gone. |
| QE15: With `by_duration:PT1H`, a job of two hours ago was delivered. | The queue began at the first batch that had a record in time. | It begins at that record. |

**Tests.** `ShareApisTest.anAddedPartitionsLateOpeningLeavesNoQueueOfADeletedGroup`, `QueuesTest.aStartByTimePassesOverTheOlderJobsOfItsBatch`.

**Limits.** The first fix needs the opening node to live until it has asked again. The second looks at a batch's first MiB, and only if the partition has a leader.

## The first fix could delete a new group's queue

**Found by** a reviewer, a model, by reading, before any release.

**How it showed.** In the simulator, the deletion that undoes an opening was held up in its turn. The group was made again meanwhile, and worked in that queue. It then lost it, began again at `latest`, and skipped a job.

**Fix.** That deletion now spares a queue that has had a worker or a reset since its leader opened it. To compare the queue's position with the opening's would not do: a new group can have worked its way to just that offset.

**Cost.** An ignorable field. A leader that is elected between the opening and its undoing cannot tell, and keeps the queue. One of 0.6.0 ignores the field.

**Test.** `ShareApisTest.aLateUndoingOfThatOpeningSparesTheQueueOfANewGroup`.

**Test of what is left.** The added partition's leader restarts between the opening and its undoing. `ShareApisTest.thatOpeningLeavesNoQueueThoughItsPartitionElectsALeaderBeforeTheUndoing` is expected to fail.
