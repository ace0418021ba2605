# When the controller makes a spare, and where

**The problem.** [A spare](spares-model.md) is safe whoever orders it, so the policy only trades time against load.
It must cover a bad node within 10 s, and must make no spare where that would only add load: at a mass start, in an overload, or for a slow zone.

## The design

`NodeTroubles` says which nodes are bad and which may be covered, `SparePlacer` chooses the node, and `SparePolicy` decides for each partition.
The only stored state is each placement's spares, so a new controller needs nothing else. A healthy cluster costs one look at each node, four times a second.

| question | answer | why |
|---|---|---|
| When is a node bad? | Down for 1.5 s, or slow or sick for 1 s, after gossip says so. A replica is far behind 4 s after its leader says that it lags. | The second lets the other nodes report, if all are slow. |
| Which partitions get a spare? | Those with no slack: one bad replica of three, or two of five. Not hidden ones, nor those without a majority. | |
| When is none made? | When most nodes are unwell, or more lag than may be covered. For a node that has not been heard of in the 30 s since a restart. | These are overloads and mass starts. |
| Which nodes are covered? | Two, or a tenth. A node counts only once it has a spare. A dead or frozen one displaces a slow one. | The nodes of a lost rack can get no spares, and would otherwise keep them from a slow disk elsewhere. |
| Where? | In the same rack, or else one that is as safe. Of the three nodes that need the fewest new links, on the one with the fewest spares. | With "the same rack" alone, a cluster with a rack for each node would have none. |
| When is it unwanted? | After 10 s of good health, doubled at each relapse, and once the leader's `Roster` says that the old replica has caught up. | A disk that turned slow 12 times in six minutes made at most three spares. |
| A rebuild on the spare's node? | The slot is both wanted and a spare, until it has copied its history. | Four nodes have no other place. |

## Options

- **One record for each bad node, from which every node works out the spares.** That is one change and not thousands. But each spare must be named before it joins, and until its partition has let it go, which differs by partition.
  Not built. Changing placements proved quick enough.
- **A fixed 128 changes at each check.** This was built first. In `ManyFailuresTest` (30 nodes with slow processors, three slow disks, 128 spares), it gave these p99s on partitions with a healthy majority:

  | | over 10 s | the worst half second |
  |---|---|---|
  | no spares | | 10.1 ms |
  | all at once | 25.4 ms | 46.9 ms |
  | spread over 14 checks, which is 3.5 s | 13.4 ms | |

  So a round's changes are spread, up to 96 at a check. Partitions with two bad replicas go first and are not spread, since their publishes already wait.
- **Letting the controller release a spare by health alone,** and leaving the catching up to the leader. A restarted node that is well but far behind would then be released and covered by turns.
  The old gossip could not tell a learner that has caught up from one that lags, so the roster got a list of those that stand by.

## Figures

These are single runs of real processes on a busy machine, with a load of 50 to 90 on 32 cores.

| five nodes on five cores, 2,519 replicas on each | |
|---|---|
| from killing a node until all its partitions have three replicas in sync | 10.7 s |
| p99 of a light load before that, and meanwhile | 9 ms, 26 ms |
| from its start until the last spare is deleted | 22 s |

Five nodes on five cores were offered 150,000 messages a second for 30 s, saved about 56,000, and made no spare.

On nine nodes, one was killed, and a disk beside it turned to 2 s a sync three seconds later. The last publish that waited over a second on their 17 shared partitions was due 11 s after the kill. On 0.5.0 such waits lasted 635 s.

Six nodes on ten cores took 5,000 messages a second on 300 streams, before the changes were spread. Streams with two bad replicas had a p99 of 14, 12 and 10 ms
once their spares voted: beside a frozen disk, with two slow disks, and beside a dead node. The worst second of each run had a p99 of 176, 57 and 308 ms, where the aim is 20.
In the first two runs that was when the first spares were made. In the first, the spares for its second fault cost 43 ms, so cold code is a likely part of it. That was not profiled.

## What went wrong

- The rule for mass starts first held for any controller in its first 30 s. A new cluster of seven nodes then took 21 s to cover a node to which the controller had no link. It now holds only after a restart.
- When all disks had been slow and recovered together, the last to say so was covered. So no slow node is newly covered until 4 s after most were unwell.
- A repair that stalled on a node without room looked for a substitute only among nodes with no replica. The spare's node was the only other one, so nine replicas stayed on a dead node.
- Repairs go by least slack, and a spare counted as slack. It has no history, so it no longer does.
- A spare could not take the vote of another spare that was well, so the drain of a spare's node never ended.
- A recovered node that was the controller's preferred leader got the controller back as its hold-down ended, and the new controller began that hold-down again. So its spares stayed 10 s longer.
  A node on trial was even handed the controller first, as the quietest partition, and then had too few votes to be tried with.
  A trial now leaves the controller alone, and a new controller believes a covered node that says it is fit. Asking that only once, as the controller began, was too early for the gossip.
- A test with spares showed that a node sent a group's request to its last coordinator, which had been dead for 24 s, and waited 2 s for a link. It now searches first if that node is known to be down.
- Moves that only waited for a slow disk to recover kept their share of the budget for moves. So 210 of a dead node's 700 replicas were never rebuilt. `HeldMoves` now takes such moves off the budget.

- On 120 machines, 72 nodes were covered in five minutes, most for disks of 25 to 60 ms, and so the limit of twelve was often reached. A frozen disk should displace those. But the controller knew that a disk had stalled only over a link of its own, and it has few. Gossip now says so.

## Limits

- While a spare votes, a whole replica is deleted only once every slot has what the spare lacks. A slow disk soon has. Beside a dead or frozen one the spare [first copies its history](bugs/k20-drain-beside-a-frozen-node.md).
- A move that waits so, and also keeps a node with no room for producers, stays on that node's budget of eight moves.
- A partition has one wanted spare at most. With two bad replicas it has two sound voters, and no slack.
- A slow node is never rebuilt unasked, so its spares stay as long as it is slow.
- A recovery [joins a spare's log](bugs/sr6-recovery-drops-a-spare.md) to the best whole one only if no gap lies between them. Otherwise what the spare has comes back in a stream of its own.
- A spare avoids nodes with under half the median free space, by a survey that may be 20 s old. One that fills its disk all the same [is given up](bugs/sr10-spare-keeps-a-disk-full.md).
