# L20: Retention deletes what the operator meant to keep

**How it showed.** `--retention 6M` set six minutes, with no word of it. And messages that fell due while two disks were frozen were deleted at the thaw, though the retention had been lifted and answered in between.

**Cause.** Units were folded to lower case. And an expiry is an entry in the log, which cannot be taken back however long it waits for a majority.

**Fix.** `M` is refused in a time. `stream set` says the new retention in words, and at a terminal asks before it lowers one. A script need not give `--yes`, so that those which exist go on working.

A leader proposes an expiry only just after a commit, so none waits in a partition that was stuck already. For a majority that fails in between, a change of what a stream keeps
is done only once a leader of each partition has said, and confirmed with a ReadIndex, that it has no deletion under way (`CleanupBarrier`). After five seconds the answer is "Pending".
A first fix took a leader's silence for that word, and asked only if the change seemed to keep more. Both could call a change done before messages went.

**Still open.** While a node runs an earlier release, no leader is asked: that node could neither answer the call nor relay it.

**Test.** `DeletingCommandsTest`; `CleanupThroughTheLogTest`: `messagesThatFallDueWhileNothingCommits…`, `longerRetentionIsNotCalledDone…` and the tests named `norWhile…`, of which `norWhileANodeRunsAnEarlierRelease` is expected to fail.

**Cost.** An expiry comes 0.2 s later, and takes one more entry in an idle partition. Such a change of settings takes two round trips more, by a new call, `CLEANUP_BARRIER`.
It is carried out, but answered as pending, while any of the stream's partitions has no majority within reach.
That is a loss of availability: f0c347c answered at once, and rightly whenever nothing was due. If leaders recorded each expiry at the controller before they proposed it,
only those partitions would have to be asked. That has not been tried.
