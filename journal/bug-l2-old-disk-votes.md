# L2: An old disk votes

**How it showed.** One node came back with an older disk while the only peer with the newest messages was away, and helped the stale third node to win. A rolled-back volume did so after 30 s,
and files that were written back in place after 3 s. A clone acknowledged one offset twice. An endless wait was not enough: a peer that had not yet saved what it knew was heard, proved
nothing, and left again. And the survivor of a recovery, rolled back to before it, skipped the wait.

**Cause.** The rule asked whether a peer had been *heard*, and gave up after a time. Neither says anything about a log.

**Fix.** One rule, in place of the timers and exceptions of [the earlier one](peer-restart-rule.md).

- `HighWaterMark` keeps the log's synced position in `/dev/shm`. A log at the mark makes a start clean, and one behind it is a new disk. The mount's ID and `wal-end` are gone.
- After any other start each replica is in doubt (`RestartWait`), through any number of clean restarts. `LogComparison` keeps it silent until the other voters have reported their terms and the durable ends of their logs,
  and then lets it vote only for a log that reaches the best of those. The doubt ends when its own does. An only voter has no witness, and first asks the controller whether it has been given others.
- A recovery excuses only a process that answered the confirmation of its plan.
- A peer's mark is now compared with the present run too, which shows a machine that was taken back together with its memory. A peer's new run is saved at once, so that the original is told if a clone has run.

Three things were wrong at first. Entries that a frozen node had only in memory set the floor, and stopped the other two. Giving up the absent node undid the controller's last changes, though a majority had them.
And a node that had lost its slot in a power cut gave no report, so the controller, which alone could give the slot back, waited for ever.

The comparison is made by the replica in doubt, and not by candidates. A candidate could count votes, but a deposed leader would also have to be kept from counting acknowledgments, and
leaders of earlier releases know of neither. This way Raft has only one more question to ask its host.

**Test.** `RestartRuleTest`, `RestartWaitTest`, `MarkFilesTest`, `RealFilesTest`. The simulator loses the mark with the power. Its random runs without a limit on the wait roll back any snapshot,
whoever is away, and its check of progress excuses only a replica that has cause to wait, and names a node that it cannot hear.

**Cost.** If one machine reboots while a second is away, their partitions wait until that one returns or is given up. So does a lone survivor that reboots before others have joined it, and a stream of one replica waits for the controller.
A replica in doubt also waits for a frozen node that has the best durable log. The first start after an upgrade is not clean, nor is that of a new container. Each sync takes one more write of 16 bytes to memory, in place of one to `wal-end`. There is a new message, at wire version 3.

**Still open.** `RestartRuleTest` has an expected failure for each of these. All need every peer that remembers better to be away.

- A virtual machine that goes back with its memory sees just what a paused one sees. Nothing in it can tell.
- A cluster's first node that goes back to before any other joined sees just what a cluster of one sees after a reboot, and that must serve.
  `bin/simulate --seed 9013996` reaches this at 4624b9af. There it led a millisecond after a peer had first told it of a higher term, so the case may be narrowed.
- A peer that runs an earlier release has no report to give. To wait for one would stop every upgrade. Its pre-votes do tell where its log ends, so a fix may be possible, and has not been tried.
