# G13: a witness, in place of a wait

**The problem.** After a reboot, a replica [compares its log with every other voter's](bugs/l2-old-disk-votes.md), since its volume may have gone back. So one reboot while another node was down stopped all the partitions that they shared.
On six nodes with one zone down, that was 1,026 of 2,052, and the controller. Call the rebooted node A, the absent one C, and the third B. The wait is needed only because A and C may have committed something without B.

## After an orderly stop: a mark

While a node that shares a partition is away, A closes its links, syncs, erases the mark in its machine's memory, and gives that mark to one peer (`OrderlyStop`). At the next start the peer tells it back.
If the disk reaches it, A trusts what it trusted before.

I expected to need a record of whether the mark had been used. It needs none. The holder already notes each run that it meets, and exposes any that does not descend from the last. So it may tell the mark again and again, and keep it through its own restarts.

To leave a mark at every stop would also cover a peer that dies during the reboot. But a plain restart of the process would then depend on one particular peer.

## After a power cut: an absence

The controller records a suspected node as out, about a second after it went. A and B then ignore its Raft messages (`Absences`).

| where A and B record that | cost |
|---|---|
| as an entry in each partition's log, as first planned | Two entries in every partition for each outage, a new kind of membership, and changes to how Raft counts. Not built. |
| as the end of each of A's logs, kept by B | A message for each partition, and state that B must keep through its restarts. Not built. |
| **as one note on each node's own disk** | Raft does not change, and an outage costs a node a few small writes, however many partitions it has. |

The third works because the write-ahead log is one sequence. If A's disk has the note "B and I both ignore C", it has everything that A acknowledged before. Whatever was committed later is on B, unless the absence has ended.
It can end in two ways, and A checks both. The controller records a return, and A reads the metadata after this boot. Or A and B both record it, and B says so.

## The model

`RestartModel` has one partition and one message. Its faults are reboots, rollbacks and clones, in any order with all other steps. `RestartModelTest` searches it whole, and shows a loss for each of 23 rules that is left out.

| scope | faults | states | runs |
|---|---|---|---|
| no witness, with any steps between a comparison's two reports | 2 | 12,598 | always |
| stop marks, with a holder that has no replica | 2 | about 400,000 | always |
| absences | 2 | about 1,000,000 | always |
| absences, with a swap | 1 | 206,994 | always |
| absences, with a swap | 2 | 32,059,671 | with `-Dmodel.deep=true` |
| both | 2 | about 4,000,000 | with `-Dmodel.deep=true` |
| absences, with [a clone and a rollback](clones.md) | 2 | 3,287,588 | with `-Dmodel.deep=true` |

It found a loss in my first rules. A clone that compares its log with B's alone never meets C, so its original could later serve with C. I had the original give up its votes when it finds the clone's start in the metadata, but only if it trusted some replica.
An original that is itself in doubt then compares logs with B and C, and serves. Now any original gives up.

Three rules came from reasoning first, and the model shows that each is needed.

- A must have noted that *B* ignores C too. A leader's own disk need not be in a majority, so B could commit on A and C alone.
- A must have been trusted when it wrote the note.
- A node joins only an absence that began after its own start, or one that has gone back could vouch for an absence whose end it had seen.

**What it leaves out.** Its steps are atomic, and it has no terms or five replicas, and of a move only the swap that replaces C. It also stops at two cases that it found in the older rule, with no witness involved, and that still lose a message:
both disks that saved it have gone back; or two nodes are cloned, and both originals go on. A peer's memory of positions, which the model lacks, may expose those, but need not have been saved.
Each needs two volumes to be restored or cloned. In each, the majority that goes wrong sees just what it would in a run with no such fault, where it must serve:

| the run that loses | who goes on without the message | the run that looks the same to them |
|---|---|---|
| A and B save it while C is cut off, and both go back to just before. | all three | A and B lost power just before. No copy of the message exists anywhere. |
| A and B are cloned, and the clones save it with C, cut off from the originals. | the originals | C has died. And to the clones and C, A and B have rebooted. |

A third, a clone beside a peer that goes back, [has been ended](clones.md). So has a fourth, [a new voter that serves with the original](bugs/co11-new-voter-serves-with-an-original.md).

## What is left

A node with no witness waits, and the status names `keelson node vouch NODE@START`. That makes the node trust every replica, with no recovery. The name of the start keeps a late or scripted command from vouching for another.
`--restart-wait` is now the same word, given in advance, and shares its code. It stays because it is documented.

The command also ends [the controller's wait for two absent nodes](bugs/g7-drained-nodes-hold-a-restart.md) after all others have restarted. No record can end that wait: the two may have been out for an hour, and yet have been started and recovered on while the others were down.

## The simulator

Each random run with no limit on the wait now ends with a node that dies and another that reboots. The checker decides from the faults alone whether there is a witness, and then demands progress in its usual 3 s. If there is none, the operator vouches, and it demands the same.
In 400 seeds there were 201 such endings: 63 with a stop mark, 57 with an absence, and 81 with a command.

Amid random faults the check still excuses any start that was not clean, since a witness is certain only after some seconds of calm. A node's word can end that excuse, which now also ends after ten calm seconds, whatever the node says. The two new waits are excused from the faults and the metadata.

**Tests.** `WitnessTest`, `RestartModelTest`, `WaitingPartitionsTest`, `RebootBesideADeadNodeIT`.

## The whole rule

1. A disk is *new* if it is empty, damaged or [a copy](../docs/storage.md#a-copied-folder), if it is behind what a peer or [its own machine](../docs/storage.md#a-volume-that-was-rolled-back)
   remembers of it, if it learns that a clone of it has started, or if the operator says that it was restored. Its replicas then vote only once a leader has caught them up.
2. A start is *clean* if the machine's memory shows that the log has not gone back, as it does when only the process was stopped or killed.
   The node then hears the peers that it can reach, for a second at most, and takes part.
3. After any other start, such as a reboot, each replica is *in doubt*. It takes no part until it has compared its log with those of all its partition's other voters,
   or has a witness. It then votes only for a log that is as good as the best of those, until it has caught up with that itself.
   A partition's only voter asks the controller instead, and any replicas that it is being given. The controller's only replica asks the other nodes that it lists, unless they are drained or replaced, and any that call within a second.

A sound disk cannot be told from one that was rolled back, or that undid its last write. So a reboot while another node is down needs a *witness*. With one, the partitions that the two share write again within 5 s of the start. Witnesses need feature level 5.

| after | the witness | it takes |
|---|---|---|
| an orderly stop, on any cluster | The stop leaves its high-water mark with one peer, which the log names. | The other node was down when the stop began, and that peer is up at the start, and has not lost power meanwhile. |
| a power cut | The controller has recorded the absent node as *out*, and the other replicas have ignored it since. So the replica compares its log with theirs alone. | The other node had been down for about 2 s, the controller has a majority without both, the other voters are not in doubt, and [every other node with a slot](bugs/witness-does-not-cover-a-newcomer.md) reports or is out too. |

What is left waits, without limit, for the absent node or [an operator's word](../docs/incidents.md#partitions-that-wait-after-a-restart): a power cut of one node of three while a second is dead, two nodes that go together, or a cluster that comes back from a power cut without one of its nodes.
The same holds among five replicas: one that lost power together with a node that stays away takes no part, so a third failure stops the partition. The status then names `keelson node vouch`.
Witnesses bring two rare waits of their own:

- A node that has left its mark with a peer keeps no copy. If that peer dies too, even a restart of the process counts as a reboot.
- A node that was out counts again once the controller, or every other replica of the partition, has recorded its return. So if it returns while the controller and another replica are both down, that partition waits for one of them. A replica that has rebooted since the node went needs the controller, unless it left a mark.

A site that never restores a volume, and trusts its disks, may set a limit with `--restart-wait`.

A replica in doubt also waits while the best log is on a node that cannot be elected, because its disk has been frozen since before the restart.

Three cases are not decided by this rule. The first peer that remembers better tells the node, but if none that is within reach does, a saved message can leave its stream. It then [comes back, or is kept in a file](../docs/recovery.md#replicas-that-disagree).
So never restore a node from a snapshot: give it an empty folder, and keep [a backup](../docs/backup.md).

- The machine's memory vouches for the old disk. A virtual machine that is taken back together with its memory sees just what a paused one would. A node that is started again after its clone has run elsewhere is told by the voters that the clone compared logs with, or by the metadata, before it takes part in a partition that was created meanwhile. That takes a clone that did not get the memory too, and no `--restart-wait`.
- Two nodes of one partition are restored or cloned: both disks that saved a message go back, or a clone runs beside its original while another of those nodes is cloned too, or both others go back. Nodes of 0.3.0 notice fewer clones.
- The first node of a cluster goes back to before the controller had other replicas, and hears nobody who knows of those: no other node had joined by then, or each was drained or replaced, or has not heard of them either. It sees just what a cluster of one sees after a reboot, and serves. When it meets a node that remembers it, it becomes [a rival history](../docs/recovery.md#rival-recoveries), and nothing that either side has saved is dropped.
