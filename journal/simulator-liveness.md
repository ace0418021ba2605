# Requiring progress during faults

## The problem

An outside audit stopped writes to partitions that had a healthy majority: by stalling a leader's data connection, by dropping its
large packets, by freezing three disks of five, and by cutting one link. The simulator had passed all along, for three reasons.

- It had no fault that treats one connection, or one size of packet, differently from another.
- It asked for progress once, at the end of a run, within 10 s, and through any one healthy node.
- It asked the node under test whether it was waiting for a witness, and if so allowed 30 s more. A node that waited for no good
  reason was excused by its own word.

## The check

`FaultsInForce` knows which nodes and links are healthy, from what the nemesis has done. `Majority` finds the sets of healthy voters
that are all connected, and are a majority of every membership that could still count, as seen in the logs. Four times a second for
each partition, `Liveness` picks a node. If that node is healthy, knows of the partition, and is at most one healthy node away from
every voter that could be leading, a publish is sent through it. Half of these publishes are longer than a packet. It must be saved, or
another client's must that is as new and as large and went through the same node, within 2 s of the last change in the faults, plus:

| allowance | when |
|---|---|
| up to 1 s | A fault has just ended or a process has just started. TCP takes that long to try a connection again. |
| the restart wait | Every majority has a node that was remounted, and that cannot have heard some other replica. A process that only crashed gets none. |
| time for the backlog | The bytes that the majority lacks and those that clients have outstanding, at an eighth of a node's memory for each round trip and fsync. |
| ten round trips | Some node's network lags. It may go on leading. |

A stalled connection does not make a link unhealthy, since a new connection would work. A replica whose disk was tampered with counts
again only when a committed membership names its new incarnation, or it has kept the old one after hearing every node.

A majority whose only up-to-date voter is unhealthy gets nothing extra. Every committed entry is on some member of any majority, so the
healthy voters need only that the unhealthy one gets out of their way.

## The excuse for an overloaded disk

A node with no fault stops counting as healthy while its simulated disk has more than 500 ms of work under way. The check does not ask
who caused that backlog, so a bug that made needless work for the disk would excuse its own stall. `bin/simulate` therefore prints in how
many runs this happens, and the trace says `IS EXCUSED`. It was 7 of the first 2,000 seeds.

In the three runs that were read (761, 840 and 875), the work was one group commit of the write-ahead log. Those runs have log files of
4 or 8 KB, and 256 or 512 KB of memory. A burst, such as the refill of a wiped node, then crosses dozens of files in one write, and with no
spare file ready each costs three syncs of 5 ms. That comes from the simulator's tiny files, not from needless work.

## Making it bite

Faults change every 60 ms to 3 s, and each change starts the clock again, so a stall could outlive the run and never be judged. Longer
faults everywhere would have cost the safety checks their rapid sequences. Instead, once a publish is 700 ms late, the nemesis keeps
the faults exactly as they are until the publish is saved or its time is up. An ordinary failover is over sooner, so elections are
still ambushed. A limit of more than 10 s is sat out in one run of five, and at the end of every run.

A run has about 110 publishes that are owed. About 45 are saved while a fault is in force, and 2 or 3 of those after a wait of 300 ms
or more. A seed costs 0.2 to 0.3 s of CPU (rough). `bin/simulate` prints these counts.

## What it found

Before any fix, 404 of the first 2,000 seeds broke `PROGRESS`. Those that were read were of these kinds:

- Data that is stalled, blocked or too large, while heartbeats pass.
- A node that is cut from the leader alone.
- A frozen leader among many frozen disks.
- A wait of 30 s after a mere crash, while another replica was down.
- A new partition that waited 3 s for its preferred leader, which was down.

With the new restart rule, two rarer kinds showed, in about one seed of a thousand. Elections took 3 to 4 s while one voter's node was up
and did not answer for that voter, as after a wipe. And a node with no replica was slow to find a leader that it could reach.

## Rollbacks among other faults

A copied folder must always be safe, so `Rollbacks` copies one back at any time. In some runs it does so even where no majority is left,
and then asks for safety alone. One kind of copy is left out there: where the loss is not survivable, a copy from before the cluster was
bootstrapped is never restored. Seeds that have all forgotten their cluster found a second one, which the checks could not follow.
A volume that is rolled back can be told only by a peer, so a snapshot is used only if each of the node's
partitions has another voter that was healthy and connected to it for 3 s, ending at least 1.5 s after the snapshot was out of date. Those
witnesses may then be away for up to 20 s of the node's 30 s wait.

## Two mistakes of the simulator's own

Both showed in a search of 100,000 seeds, and each has a story in `RestartWaitTest`.

- **A commit that seemed not to be durable.** A follower fsynced an entry and acknowledged it. The leader was paused, and the follower
  restarted twice before its volume was rolled back. On waking, the leader finished its own fsync and counted the acknowledgment. No leader can
  tell that from a rollback just after the commit, and the check allowed it, but it remembered only the one process before the rollback. It
  now remembers what each process had fsynced. The entry must still have been lost by a rollback, and the leader must still be linked to a
  process that had fsynced it.
- **A crash that was taken for a remount** (four seeds). The log's two threads write under one lock, but a simulated job runs all at once and
  never waits for a lock. So a crash could keep the second job's write of `wal-end` and undo the first job's frames, which no real crash can
  do. The node rightly concluded that an older log had been put back, and waited 30 s. A job that overwrites another's write now waits for it.
  This is only a part of the lock: the second job waits at `wal-end`, so its frames may still land before the first job's, which is harsher
  than a real crash. And the rule holds for every file, so it would hide two jobs that overwrote the same place with no lock.

## Three stalls in 100,000 seeds

These seeds fail at d6bac0a. The first two causes are fixed, and the third is not.

- **A full leader with followers that had been slow** (18676). Their disks had thawed, but counted as slow for some seconds more. A leader
  handed off to such a follower only if its own writes were far slower, and a full disk is quick. So it led on, with no memory to write into.
  A full leader now hands off to a slow follower whose disk is well at present (`FullDiskTest`).
- **A leader's own clients starved** (68691). The leader was short of memory for seconds, and committed all the while. Whenever there was room
  it took forwarded publishes first, and there were always more. Now the queue with the older publish goes first (`OverloadedLeaderTest`).
- **A new partition that waits for a node that is down** (97889). Node 3 was remounted, and the controller then had no leader for
  12 s. Node 3 shared no partition with node 6, and had not heard it when it crashed. The new controller at once placed a partition on nodes
  6, 3 and 7. A replica skips the restart wait only if it is newer than the controller's first reply to its process, and this one was not
  known to be. So it waited for node 6, which is safe and lasts 30 s at most. The check expects a remounted node to have heard every node
  that it could have reached for 3 s. Now, until the controller answers it, a remounted node links to the nodes with which it may be given a
  partition: all of them in a cluster of up to 12, and otherwise those of its copysets (`RestartWaitTest`). Linking to every node of a thousand would make
  a million links after a power cut. The crashed node's refusal of a connection is [no evidence](peer-restart-rule.md) about this node's disk, so that could
  not be used. A larger cluster can still meet the wait, if it has no copysets yet or revises them just then.
  So can any cluster, for a node that registers and fails at the same moment ([97490](simulator-bugs.md#after-lanes-sick-nodes-and-compaction)).

## Wrong guesses

- *Chance will bring about the dangerous rollback.* In 10,000 seeds only 88 volumes were rolled back with every witness out of reach,
  and to do harm that also takes a voter that missed the writes and is back in time to elect. So the nemesis now stages the case, about 90
  times in 10,000 seeds. With the restart wait taken out, 22 of those 10,000 seeds elect a leader that lacks a committed entry.
- *A remounted replica need wait only for voters.* The check first said so, and failed runs that waited for a learner. But a disk that
  was rolled back would not know of that learner's promotion, so any node that has been assigned a replica may be waited for.

## Not checked

The controller's own partition and the consumer groups' are not probed; they must only converge at the end. Publishes enter below the Kafka and
HTTP doors. A data connection is told from one for heartbeats by frames of unequal length, so its first two or three frames pass a block. A volume is
never rolled back to an earlier incarnation.
