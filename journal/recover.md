# Recovering a partition that has lost its majority

**The problem.** A partition whose majority was gone stayed down for good. Once a copied folder counted as a new disk, that
included every cluster whose folders were all moved on purpose. An operator needs a way to go on, and it must not let the old
replicas fork the log when they come back.

## What was built

A recovery is one change to the partition's placement. It gives every seat a new generation and records the survivor's last index,
last term and commit index (`RecoveryPoint`). Raft messages already carry both ends' names, and a name includes the generation, so
old and new replicas cannot hear each other. Each node then decides alone whether its old log takes the new name: it does if all
that it has applied is certain to be in the survivor's log. The survivor makes itself the only voter, and the usual reconfiguration
does the rest. The node that coordinates stores nothing, so crashes and rival operators need no protocol of their own.

These alternatives were weighed on paper, and not built:

| question | not taken | because |
|---|---|---|
| How are old replicas fenced? | Retire their disks' incarnations, and show that in the handshake. | An incarnation belongs to the whole node. Two returning nodes would also lose every partition that the operator chose to wait for. Instead the handshake carries the version of the latest recovery, and a node votes once its metadata is that new. |
| Which replicas keep their data? | Let the plan name them, and leave their names unchanged. | A kept replica could form the old majority with a returning one between the survey and the change, and then outvote the survivor. |
| | Stop all replicas with one change, survey them, and recover with a second. | Twice the states to crash in. The local rule is safe whatever happens after the survey; at worst the survivor does not lead, and the command is run again. |
| How is the controller recovered? | Force its log like any other. | A version was an offset in that log, and versions must jump past all that lost nodes may know. There is also no controller to decide it. So one node makes the next version, and the controller starts on empty logs. |
| How far do versions jump? | A constant, or a random number. | A recovery that dies unheard with its node could return, and equal or beat the one that replaced it. They jump by the wall clock's milliseconds, so the later one wins. |

## Wrong guesses

- **That all below the survivor's end offset is safe.** The first plan said so. Among the first 100 random seeds were many in which the
  survivor was a leader that had been cut off, and the others had saved different messages at those offsets. The plan now
  gives the survivor's committed offset as the safe one.
- **That a survivor can always lead.** After a reboot a lone node waited for its peers for ever, since the restart wait does not count
  time with no link. A replica whose voters are still those of the recovery now waits only for them.
- **That the controller needs one of its own replicas.** In 16 of 600 seeds all three were gone, while other nodes had the whole metadata.
  It now goes on from any node's copy.
- **That the newest copy of the metadata is enough.** Copies are saved a few times a second, so after `kill -9` an acknowledged change can
  be in the controller's log alone. The best log is read past the newest copy.
- **That undoing lost changes is harmless.** If the lost change deleted a stream, its replicas return empty under their old names, and two
  could outvote the one with the data. A node that is handed back a seat that it had lost draws a new incarnation.

## What it costs

On one busy machine, three nodes with 10,001 partitions were killed and their folders copied. The plan took 2.2 s and carrying it out 3.1 s,
each with the command's own start, and all was well 1.1 s later. A node's loop stood still for up to 0.3 s meanwhile. With 50,000 partitions
those times were 4.1 s, 8.1 s, 9.5 s and 1.1 s, which is long enough for links to drop and come back: planning is not spread over cycles.
In that run the newest stream was in the controller's log alone, so it appeared only in a second plan. In the simulator,
recovering three moved folders with 2 MB in a partition sends under 0.2 MB.

## What the tests catch

1,500 random seeds pass. Each of five mechanisms was switched off in turn, and a story then failed: the handshake's fence, stopping an old
replica at once, deleting a log that is ahead, reading the controller's log, and the new incarnation for a seat that returns.
At first no test failed for the two fences, because other waits after a restart hid their absence. Each now has a story of its own.
The random runs have no moves of replicas, no retention and no network faults during a recovery.

## Limits

- An old majority that runs, and reaches no node that knows of the recovery, can acknowledge messages that are then lost. A power cut
  of every node that knows, within a moment of the recovery, can leave none that does until the controller is back.
- A returning replica that was ahead of the survivor was deleted. That [lost data, and was changed](recover-last-copy.md).
- A replica that was still being filled after a snapshot cannot be the survivor, since its state is ahead of its log.
- Nodes find each other at the addresses in the metadata. If every address changes at once, no recovery can help.

`bin/simulate --recoveries --seeds N` runs more seeds.

## What a returning node waits for

A node that starts, or wakes from a pause of more than a second, votes, commits and acknowledges nothing until it has heard each of its peers, or has waited a second for them.
If a peer knows of a newer recovery, the node also waits for that metadata, which stops the replicas that were given up, even if it loses the peer meanwhile. So does a running node, whenever a link comes up.
If all the nodes that it hears have been away too, and two or more of the cluster's nodes have been heard by none of them, the controller and the partitions with a voter on a missing node
[go on waiting](../docs/incidents.md#partitions-that-wait-after-a-restart). It does not wait if all the missing nodes have been down for `--rebuild-after`, or were given up by a recovery that it took part in. A node that is drained and empty, removed, or declared dead is never missed.

No node can tell a peer that it does not hear from one that is dead. So a majority of replicas that were given up can still acknowledge messages, which then [come back](../docs/recovery.md#messages-that-come-back) outside the stream, in these cases:

- They were cut off, and not stopped. They go on until one of them has a link to a node that knows, which can take a moment after the network is mended.
- Their machines have not rebooted, and the survivor is the only node that they miss. They do not miss nodes that have joined since. Two nodes of three that crash while the third is dead see the same, and must serve.
- They miss only nodes that they had themselves replaced or given up. A cluster that restarts long after those have died sees the same.
- Their monotonic clocks did not count the pause, as when a machine is suspended. That is then the first case.
- An answer had been decided before the pause, and is only sent after it.

## What replicas, readers and the controller do afterwards

- **Other replicas** keep their data if it agrees with the survivor's, so moved folders are not copied again. Spare nodes take the place of unreachable ones.
- **Publishes** wait until `MIN COPIES` replicas have caught up. That is two of three, or four of five, so that a message is always saved on a majority. If too few nodes are left, bring one back, replace one, or give the stream fewer replicas. Reads work at once.
- **A node that returns**, from a stop or a pause, hears of the recovery before it votes or acknowledges. Its other partitions go on as before. Its replica keeps
  what it shares with the survivor, which can mend the survivor's damage or survive a second recovery, and the rest [comes back](../docs/recovery.md#messages-that-come-back) in a stream of its own.
  If a spare node has taken its place, it keeps that copy until the new replicas all vote. Until then the partition is listed as being reassigned.
- **Offsets jump** by one to two billion, so that none that was given up is used again. A reader or a group that had got beyond the survivor's end goes on with the first new message.
  The offsets in between hold nothing, as after compaction, but they count in a group's lag until it has passed them. Below [feature level](../docs/upgrading.md#the-feature-level) 3 offsets do not jump: reset such groups.
- **Clients** may have seen messages that are now lost. A producer whose last messages were lost is told of a gap in its sequence numbers.
  If `SAFE BELOW` is less than `END OFFSET`, readers may have seen other messages at the offsets between the two. [HTTP readers](../docs/http.md#reading) and consumers that keep leader epochs go back by themselves. Take the others back to `SAFE BELOW`.
  A Kafka reader that keeps leader epochs, and whose epoch was given up, is told of a truncation and goes back by itself, however many recoveries it has missed. It may get some messages again.
  A reader that stopped before the jump of offsets goes on even after the jump has been deleted, unless a message that it has not read was deleted too.
- **The controller** goes on from the newest metadata within reach, even if none of its own nodes is. Changes that only the lost nodes knew are undone:
  a stream created since is gone, a user deleted since is back, and so is a retention that was lifted since. While the survivor is its only node, its changes are on that one disk.
  The very last change in the survivor's log was not answered, unless the survivor had fallen behind. Without a majority of the logs it is kept only if it can do no harm.
- **Retention and compaction pause** after a recovery of the controller, unless its loss is `none known` and every node answered. Nothing is deleted by a setting from before the recovery, so **disks fill until you resume them**.
  `keelson status` names the streams. A setting that you give again takes effect by itself, and so do those of new streams. Compaction needs `cleanup.policy` and `min.compaction.lag.ms`. Offsets of deleted streams from before the recovery are kept until you resume, and the status says so even if it has no stream to name.
  Check the settings with `keelson stream describe`. Kafka's clients are shown 999999999999999999 in place of a paused retention, and the greatest lags in place of a paused compaction, so that no tool copies them to another cluster. Do not let a tool write those back. No topic is created on first use meanwhile.
  The logs of a stream that was created just before the crash, and that the recovery lacks, wait too. A node that knows the stream brings it back with them. When you resume, they are set aside.
