# L20: Retention deletes what the operator meant to keep

**How it showed.** `--retention 6M` set six minutes, with no word of it. And messages that fell due while two disks were frozen were deleted at the thaw, though the retention had been lifted and answered in between.

**Cause.** Units were folded to lower case. And an expiry is an entry in the log, which cannot be taken back however long it waits for a majority.

**Fix.** `M` is refused in a time. `stream set` says the new retention in words, and at a terminal asks before it lowers one. A script need not give `--yes`, so that those which exist go on working.

A leader proposes an expiry only just after a commit, so none waits in a partition that was stuck already. For a majority that fails in between, a change of settings
that may keep more asks the leaders (`CleanupBarrier`). While one has a deletion that is not committed, the answer is held back, and after five seconds it is "outcome unknown".

**Still open.** A leader that does not answer is not waited for. It can have such a deletion only if it also lost its majority's disks within a moment of the expiry.
Waiting for it was tried, and would have made every longer retention fail while any leader is cut off, which is when it is wanted most. Below feature level 3 no leader is asked.

**Test.** `DeletingCommandsTest`; `CleanupThroughTheLogTest`: `messagesThatFallDueWhileNothingCommits…`, `longerRetentionIsNotCalledDone…`, and `norWhileItWaitsOnALeaderThatIsOutOfReach`, which is expected to fail.

**Cost.** An expiry comes 0.2 s later, and takes one more entry in an idle partition. Such a change of settings takes a round trip more, by a new call, `CLEANUP_BARRIER`.
