# An audit of the promises

Done by a model that wrote none of the code: from the documents' promises, a record of clients under
faults, and a reading of `raft`, `peer`, `stream`, `store`, `group` and the controller. To repeat it:

    bin/chaos --minutes 30

It ends with "every promise was kept" and status 0, or with examples of each breach and the folder that
holds the nodes' logs and data. `--seed` fixes the faults but not how processes race, so a failure
usually comes back, and not always. `--faults PAUSE,WIPE` begins with those. It takes about five cores.

## What a run does

Five node processes, with `--memory 256m`, talk through a proxy that can cut any direction of any link.
The clients are two idempotent Java producers, a plain one with `acks=1` and no retries, ten HTTP devices,
a live and a wandering Java consumer, an HTTP reader, a group of two, three that ask for offsets, and
one that moves 1.5 MB a second through a stream that keeps 8 MB.

The faults are kill -9 of one node or all, SIGTERM, a pause, slow, spiky and frozen disks, one-way and
two-way cuts, several of these at once, a wiped disk, an old copy of a disk, flipped, cut and deleted
files of each kind, and draining, removing and adding nodes. One node at a time loses its memory. Half
the time another is made to lag first, and half the time a further fault strikes while it catches up.

## How each promise is checked

The numbers are those of [guarantees](../docs/guarantees.md), and the names those of `chaos/Promise.java`.

| promise | check |
|---|---|
| 1, 7: what is saved stays, whatever one disk forgets | `SAVED_STAYS`: each acknowledged message is in the final read, at its offset. `METADATA_STAYS`: so are streams. |
| 2: one order, no gap | `ONE_PREFIX`: each read is the reader's next offset, and what the final read has there. `REAL_TIME_ORDER`: a message follows all that anyone knew of when it was sent. |
| 3: stored once, in order | `STORED_ONCE`, `PRODUCER_ORDER`. `DUPLICATE_IS_TRUE`: devices repeat saved messages at other nodes, and never hear "duplicate" of a first attempt. |
| 4: a refusal is definite | `REFUSED_IS_NOT_STORED`: a refused device gives the sequence number to another message. |
| 5: no majority, no answer | `NO_MAJORITY_NO_ANSWER`: nothing sent while four disks are frozen is acknowledged, read or counted before they thaw. |
| 6: offsets are never stale | `END_OFFSET_IS_TRUE`, `COMMIT_STAYS`: no answer is below what anyone was told before the question. |
| 8: damage is never served | `NOTHING_INVENTED`: every byte of a message follows from its number. |
| 9, 10: a minority's fault stops nobody | `PROGRESS`: such a fault *stays* until every client has got on, on every stream. After any fault all nodes must say "healthy" again. The limit is two minutes, so latency is not checked. |
| 11: memory | `BOUNDED_MEMORY`: peak resident size is within `--memory` plus the 250 MB that the JVM is said to need. |
| a fault costs only time | `NO_FATAL_ERROR` for clients, and `NO_CRASH`: no node exits or logs an error. |

**Not checked here:** true power cuts, since kill -9 keeps the page cache (the simulator and the referee
do those); failed fsyncs; clocks (13); overload (14); a controller that stays down (12); TLS; clients other
than Java's. A full disk (15) was tried once by hand; see below.

**Does the check catch anything?** `CheckerTest` plants twelve wrongs in a record, and each is caught. Two
were also planted in the server. Followers that acknowledge before their fsync broke
`NO_MAJORITY_NO_ANSWER` 8,860 times in one freeze. A leader that appends retries broke `STORED_ONCE` 119 times.

## Found and fixed

Each fix came with a test in the simulator that failed first. One check was wrong: see "A false alarm".

| | what went wrong | found by | fix |
|---|---|---|---|
| 1 | **A saved message was lost to one flipped bit and a power cut.** Damage to a log's last write passes for a tear, and no peer may have heard of that write. The damaged replica and a lagging one then elected each other, though the third was up and had the message. The simulator had always let a peer hear first. | reading; `LastWriteDamagedTest` then lost it in 32 of 400 seeds, and now in none | b1d152d: after a restart the longest log within reach wins |
| 2 | **A group's offsets went back**, by up to ten seconds. A paused or cut-off node held a commit, its client gave up and committed elsewhere, and the node forwarded it on its return. | seeds 3 and 4 | 83e9c2c: a forwarded commit cannot undo one that came through another node |
| 3 | **A false duplicate.** A device's first attempt was answered `"duplicate":true`, because its node had forwarded it twice. | seeds 2 and 3, within 13 s | 0e32e9e: that is an unknown outcome |
| 4 | **A consumer hung for as long as a disk was frozen**, if it was reading old messages from it, though the stream had moved. | seeds 2 and 3 | 67f6c3f: reads end with the tenure |
| 5 | **"Healthy" was said too soon**: of a node that had started without some segments, until the scrub got there, and of a controller that lacked a voter. | reading | b44d388: lost segments are found at start, and the status waits. Only the segments have a test. |
| 11 | **A group's offsets could still go back.** The fix of finding 2 trusted a commit from the coordinator's own node. But that node may have held it while it lost its majority and won it back, and the client may have moved on through another. | reading, after the false alarm below | a06cf1d: a commit that has waited is treated as a forwarded one |

## Runs

On a shared machine, with a load average between 20 and 135 on 32 cores. Faults count each part of a
compound one.

| commit | seed | minutes | faults | saved | reads | result |
|---|---|---|---|---|---|---|
| 9275219 | 2, 3 | 0.2 each | 2, 4 | 7,489, 6,549 | | finding 3 |
| 0e32e9e | 2, 3 | 3, 4 | | 190,666, 286,401 | | finding 4; in seed 3 also finding 2 |
| 67f6c3f | 2 | 7 | 58 | 376,609 | 1,280,055 | passed |
| 67f6c3f | 3, 4 | 7 each | 65, 67 | 353,248, 357,808 | | finding 2 |
| b44d388 | 30 | 8 | | | | stopped to free the machine, so never checked |
| a93d7b6, with the clients of 85cfa71 | 31 | **30** | 401 | 1,921,984 | 7,933,068 | passed |
| e2988a3, at a quarter of the load | 40 | 15 | 143 | 278,739 | 1,109,916 | passed |
| ed1e4e6 | 130684 | **30** | 429 | 1,920,002 | 7,935,903 | passed |
| df661cb, by a second auditor | 769418 | 15 | 214 | 996,645 | 4,088,389 | passed |

The last four have the first five fixes. The first 30-minute run had 31 kills of all nodes, 12 frozen majorities, 12
wipes, 13 old disks, 51 damaged folders and 12 drains. It checked 14,523 refusals, 11,435 unknown
outcomes, 240,063 end offsets and 454,260 committed offsets. No node held more than 416 MiB.
`ChaosIT` deals a fixed hand of seven faults, and took 111 s on two busy cores.

## A false alarm

Seed 769418, begun with eight pauses, broke `COMMIT_STAYS` at 29863a3. We blamed finding 11, whose commit still says so.
But with that fixed a run broke it again. Both stale answers had come within 0.22 ms, too soon for a server that asks a
majority first. Kafka's consumer keeps an offset fetch whose call has timed out, and gives its answer to the next call; the
first run's client log has such a call ending 100 ms before. The record now dates that answer from the call that timed
out. All other answers are dated as before.

## Clients that took 11 to 14 s

The second auditor saw that after four pauses. Thirty pauses in a row gave up to 11.8 s, always while the node was
*still* paused, and at most 1.1 s once it ran again. The slowest was nearly always a device. These pick a node at random,
again after every failure, and wait 3 s for it. In a second run each device's request of over 0.7 s was logged: in lone
pauses all 276 had gone to the paused node. So the wait is three or four unlucky draws, and not the server's doing. A run
now names its slowest clients.

The HTTP reader also took up to 6 s while a node was isolated. Part of that was the server's: a cut-off node held a read
for two seconds, hoping for a link. That was removed, with no test, and it was not enough: the HTTP door took the refusal and
tried again for five seconds.

A later run (seed 157440) had waits of 20 and 12 s in pauses, 13 s in an isolation, and 5.5 s twice with one link cut. All
five were while the fault lasted. To find whose they were, seed 185221 was run with every HTTP request of over 1.5 s
logged, before and after the door learned to refuse at once. The machine was shared, so the times are rough.

| | before | after |
|---|---|---|
| 9 isolations: until every client had got on | 1.8 to 7.6 s | 0.3 to 0.6 s |
| slow requests to the isolated node, and to others | 17, 1 | 0, 0 |
| 9 pauses: until every client had got on | 5.4 to 9.2 s | 5.1 to 11.9 s |
| slow requests to the paused node, and to others | 242, 0 | 267, 1 (answered in 2.4 s) |
| once any fault had ended | at most 1.1 s | at most 1.2 s |

So the isolations were the server's doing, and the pauses are the client's. A device that repeats a saved message at the
paused node sends its next one there too, so one unlucky draw can cost it 6 s. The 20 s itself did not recur. We had suspected a
forwarded publish's limit of 25 s and a disk read's of 20 s; no request to a running node came near either.

One wait remains. A read is not carried round a single cut link, so a node that cannot reach that stream's leader tries for five
seconds, as it would through an election, and then answers 503.

## Open

- Finding 1 is narrowed, not closed: if the only intact copy is out of reach during the election, the
  message is still lost. Closing it needs a way to tell damage from a tear, such as a second write after
  each sync. That was only reasoned about. `guarantees.md` states the limit.
- A late commit can still move an offset *forward* after a deliberate rewind. That is stated too.
- A flipped bit in an old segment is unknown until a reader or the scrub meets it, and the status says
  "healthy" meanwhile. The scrub starts from the beginning at each restart, and at 4 MB/s a round of 770 GB
  takes two days.
- Three nodes on 450 MB file systems refused writes with 507 when full, and went on serving reads. When
  another program then took every last byte, two waited and recovered. The third was in the middle of a
  write, and stopped, advising that the disk be repaired or replaced. That is safe; the advice has since been mended.
- One failure was reported from elsewhere, on f1fce15: a Java consumer that never resumed after a power
  cut of all nodes. No run here showed it after a kill of all nodes. It was [found and fixed](kafka-stuck-consumer.md) apart.
- The second auditor found the simulator's changed check (fe4dff4) justified, but a little looser than it says: a new
  link that is half open also counts as the old one. The simulator's bugs 12, 15 and 16 have no test of their own.

Since then, the first point has been [narrowed again](store-damage-or-tear.md), the scrub begins at a random segment, and bugs 12, 15
and 16 have tests. The half-open link is told apart (adc79cd). The rest stand.

## The rule for votes after a restart

Two more auditors went at what changed after 29863a3. The first found [four losses](peer-absent-witness.md) and stopped there.
The second checked their fix, bea8287, on a machine with a load average of up to 250, so nothing here is a timing.

| what was run | result |
|---|---|
| `bin/chaos --minutes 15`, seed 157440 | passed: 115 faults, 789,458 saved, 3,425,684 reads |
| `bin/simulate --seeds 1500` | passed |
| The referee: the first auditor's three schedules, and six new ones with power cuts, wiped seeds and stalled disks | Eight passed. In one, nodes were killed faster than they could start, and eight publishes timed out; it passed with longer gaps. |
| A folder put back with `cp -a`, and with `rsync -a`, its witness away for over 40 s | It waited, and nothing was lost. |
| 40 power cuts on ext4 and 15 kills, 19 of them during a start | None was taken for damage or a copy; all 2,561 messages stayed. |
| Stories with five replicas (400 seeds), stalls after restarts (300), and one of three seeds wiped (300) | passed |
| `Ledger` against a model: 1.1 million verdicts, with wrapping sequence numbers | agreed |

| | what went wrong | shown |
|---|---|---|
| 6 | **Two messages were saved at one offset.** A leader's machine stands still, and the others save a message. One dies; the other is put back from a copy whose term ceiling is below the old leader's term. That leader wakes and commits with it, with no vote. | 20 of 20 seeds, and real processes |
| 7 | **The same, with an endless wait.** A partition that rejects connections passes for a closed port, so the stale peer vouches for a snapshot. | real processes |
| 8 | **A wiped peer passes for a witness.** With one disk wiped and one restored, the stream goes on without its saved messages, where it should stop. | 20 of 20 seeds |
| 9 | **An only seed that is wiped founds a second cluster**, and acknowledges publishes there. | 20 of 20 seeds; real processes if the others are a second late |
| 10 | **"Healthy" with a stream stuck**: two of its three disks frozen, in a cluster of five. Since [fixed](http-status.md#healthy-with-a-stream-stuck). | real processes |

6 to 8 are [fixed, or for 7 narrowed](peer-absent-witness.md). For 9, an only seed now listens for 3 s before it founds a cluster.

**The changed tests.** The simulator's deadline is now fair: in 400 seeds it excused 42 of the 510 streams that had the long wait.
It takes the node's word for who is waiting, so only `ProbationTest` would notice a needless wait. The simulated disk's larger sectors
tear less finely, but its writes now stop at any byte, and the checks on it are stricter. One story of `ProbationTest` had been given a second more
than it needs, and has its old timing again. No story held that a copied folder outwaits the limit; one now does.

## A third pass

At 8579b5e, and then at the fixes that it led to. The machine was shared, so nothing here is a timing.

| what was run | result |
|---|---|
| `bin/chaos --minutes 30`, seed 777168, at 8579b5e | passed: 386 faults, 1,925,648 saved, 8,009,725 reads |
| Ten minutes of seed 769418, with an inspector that takes a new consumer after a timeout and dates each answer from its own call | passed: 117 faults, 157,340 committed offsets |
| `bin/simulate`: 8,000 seeds from 900,001, and 4,000 from 910,001 at 722b7ed | passed |
| Findings 6, 7, 9 and 10 on real processes, and the second pass's stories | None recurs. |
| `Couriers`: 300 to 600 raw connections that pipeline, read slowly, reset and half-close; plain, with TLS, and with 16 KB send buffers | 1.6 million answers, each whole, in order and its own. With the check for a write in progress taken out, over 250 were not. |
| A former leader's answers among frozen disks (200 seeds); a node that is given up twice (100) | passed |

| | what went wrong | shown | now |
|---|---|---|---|
| 12 | **A move and one death could end a stream.** The simulator had [found it](simulator-bugs.md) (its bug 22), and the seeds had shifted. | 20 of 20 seeds | fixed, 26b205e |
| 13 | **A copied folder stayed on probation for ever**, waiting for a voter that had been replaced while it was down. An empty replica likewise waited 30 s for a founder removed long ago. | 10 of 10 seeds, and real processes | fixed, d21c4d1 |
| 14 | **Two messages were saved at one offset**, as in 6 but with the witness wiped. The fix of 13 had brought this in. | 17 of 20 seeds, and real processes | fixed, 722b7ed |
| 15 | **Two restored folders vouch for each other**, whatever the wait. If the third replica is stale, a saved message is lost and the status says "healthy". | 10 of 10 seeds, and real processes | open; the guarantees now say so |

Both 3a86a68 and d21c4d1 brought in a fault that the random runs missed or met only rarely, as they keep other faults away from a rollback.

**The changed tests.** The inspector's earlier date can hide one stale answer after each timeout, and no lasting one; the stricter run had two
timeouts. The nemesis's new rule refused 236 of 22,056 chances to make a disk forget. `AbsentWitnessTest` now tries the short cut for a watched restart in
only half of its seeds, with three blows and not four, yet three faults planted in that short cut failed 13, 6 and 7 of the 150. `StatusTest` asks for more than
it did, a second later. No story in `AbsentWitnessTest` or `ProbationTest` fails if `Witness.wentSilent` is not called, or without `Hearing.renamed`.

## A fourth pass

At 722b7ed, by someone new. Findings 6, 9, 10 and 12 to 14 do not recur; 15 stands. It found two more.
**16, a loss that d21c4d1 brought in:** a wiped peer passes for a copy's witness if it became a voter after the copy was made (10 of 10 seeds, and real processes).
**17:** a copy that was stopped during a move waits for ever for the node that left (10 of 10 seeds). The story that came with 722b7ed passed without that fix too.
All three are mended by 79d3734, as the auditor proposed, so nobody else has audited that change. It has a price: two folders copied during a move
now stall the stream (12 of 40 seeds, and none before; one folder, none of 150). Each of the four passes found something in this one rule, so a fifth may too.
`bin/chaos` passed 30 minutes at 722b7ed (seed 679951: 377 faults, 1,831,042 saved), and 9 at 79d3734 (seed 971055). It lets only one disk forget at a time, so could find neither 15 nor 16.

## A fifth pass: everything but the restart rule

By someone new, with a recorder and a checker that share no code with `bin/chaos` and are not in this repository. The clients were Java's
(every codec, bursts, messages of 8 MiB, groups, DeleteRecords), kcat and HTTP. Each node had ext4 on a loop device, so power cuts were
real to the file system. The machine was shared, so no latency was checked.

| commit | nodes | what was special | faults | saved |
|---|---|---|---|---|
| aabf584 | 5, 5, 3 | | 10, 123, 119 | 86,962, 530,687, 452,557 |
| e6b9a31 | 5, 4 | rebuilds after 2 s, in 256 MB; drains with one replica | 33, 56 | 344,037, 452,123 |
| 52663a3 | 5, 3 | rebuilds after 2 s, in 256 MB; rolling SIGTERMs | 121, 79 | 618,725, 369,541 |
| 8617809, with a trial fix of 19 | 5, 3 | | 96, 87 | 477,254, 421,307 |

The 724 faults count each node of a compound one: 272 were power cuts, 44 lost or old disks, and 24 drains. In 21 million reads, 481,000
commits and 1,680 DeleteRecords, nothing was lost, doubled, reordered or stale. Both findings came from scripted stories instead.

| | what went wrong | now |
|---|---|---|
| 18 | **A saved message was lost to a stream's namesake.** Two of five nodes were cut off with a stream's majority, and the rest deleted it and created it again. Fifteen seconds later the two still served the old messages, and acknowledged a new one into the old stream. | fixed, 3610fcf. The story now gets a refusal, and twelve deletions followed by a crash of all nodes each freed the name. |
| 19 | **"Healthy" as a wiped node returned**, for about a second: when its link came up, the member that it had been counted as a voter in touch. Wiping the next disk at that word, as the operations guide allows, left the stream and the controller with no leader for good, in 4 of 4 tries. | fixed, 832e135, as the auditor proposed. 33 such replacements passed with the trial fix, and 18 with that commit. |

Smaller: two processes with one id displaced each other for ever, and a removed node said that it had "not yet joined"; both are now logged
(52663a3). No node can join once all the seeds that it names are removed, as the guide now says. Damage to one entry on every replica shows only as "too few replicas".

Other stories passed: users deleted and passwords changed across a cut, a restart and a wipe; offsets going with their topic; producers
remembered after all their messages had expired; one producer through 25 re-creations; batches that unpack to 60 MiB.
A reading of 8d62566, 1efbf6d, 3811a17 and dbb605a found nothing, and a device's write error does come out of `syncGently`.

**Does the check catch anything?** Fourteen wrongs were planted in a record, and each was caught. A build whose `syncGently` skipped
segments never became healthy after its first two power cuts in a row.

**The auditor's own mistakes.** Two runs reported 14 losses in re-created streams, as the reader took one page for the whole stream; once it
turned pages there were none in 1,063 lives. One run ended early because a power cut brought back the file that had filled a disk, and one at the
missing seeds. A tenth was thrown away: its file systems were not remounted after a power cut.

## A sixth pass, before the release

At 8e86705, by someone new, with the fifth pass's recorder and checker. Two faults were added: flipped bits in a stopped node's
files, and jumps of each node's wall clock by up to ten years, through libfaketime. No latency was checked.

| seed | nodes | minutes | what was special | faults | saved | result |
|---|---|---|---|---|---|---|
| 134026 | 5 | 10 | | 104 | 626,596 | passed |
| 937173 | 3 | 10 | | 110 | 522,740 | finding 20 |
| 314096 | 3 | 7 | 288 clock jumps | 77 | 447,475 | finding 20 |
| 665166 | 5 | 7 | 288 clock jumps | 119 | 439,806 | passed |
| 18639 | 3 | 8 | bits flipped, 33 times | 92 | 507,037 | only the rule that no damage is logged failed, as it must |

No client in these runs saw anything lost, doubled, reordered or stale.

| | what went wrong | at 8e86705 |
|---|---|---|
| 20 | **A moved folder's old segments were never synced.** A start syncs only what it writes, so they stayed in the page cache while the node voted. In the random runs a power cut then damaged one replica, which was repaired. With three folders moved in turn, and the power cut after about 15 s, all 200 saved messages were lost, in 4 of 4 tries. | A trial fix that syncs every segment when the seal is broken kept them in 4 of 4, and passed 7 minutes of restores and power cuts (seed 31387). |
| 21 | **"Healthy" can be a second old.** A survey's answers are reused for 900 ms, even those of a node that has died since. A script that stops a node, empties it, starts it and asks *another* node went straight on to the next disk, and the cluster never had a leader again. | Asking the replaced node was safe, in 9 of 9. |

Finding 19 does not recur: 24 times a disk was wiped, put back or robbed of its log, often the leader's, and a second was wiped at the first
"healthy" that was too late to be finding 21. A reading of 3811a17, 51d7e06, 8e86705 and 0d11cfd found nothing. Under a flood, full disks took writes again 3 s after
a deletion and 6 s after retention was shortened, and a stop took 1.5 s; these times are rough. The test changes in 3610fcf, 51d7e06, 82ec2c0 and 6afb31c loosen no fault test.

Checked again at 36e69f0, which has the fixes of 20 (67b1646) and 21 (a0ef9a7): the three moved folders kept their messages, 24 scripted replacements
passed, and so did five minutes of random faults on five nodes (seed 586872: 53 faults, 282,384 saved). 575a483 was only read.

## A seventh pass: the last fixes

By someone new, with the same recorder. Findings 20 and 21 do not recur. No latency was checked.

| commit | seeds | faults | saved | result |
|---|---|---|---|---|
| 575a483 | 937173, 314096, 858327, 653078 | 395 | 2,256,069 | passed |
| 61029c7 | 314096, 384080 | 178 | 1,153,753 | passed |
| 61029c7 | 937173 | 97 | 500,993 | finding 24 |

| | what went wrong | shown | now |
|---|---|---|---|
| 22 | **A saved message was lost to a copy that was judged by its own old plan.** 575a483 [widened an older hole](peer-absent-witness.md). | simulator, with 10 to 30 ms of lag: 19 of 20 seeds in the new case | fixed, 61029c7 |
| 23 | **The same, when the copy's node had left the stream and been given it again.** On a slow disk its probation ended before the new replica was made, which then voted with an empty log. | simulator: 14 of 14 | fixed, 3ba5478 |
| 24 | **One send of an idempotent Java producer failed** with `InvalidProducerEpochException` while one disk was slow. It was not stored, and the producer went on. Probably the client had raised its epoch while that batch was on its way. | once in these seven runs | [fixed](kafka-false-gap.md) |

The auditor proposed both fixes. The random runs could find neither 22 nor 23.

Someone else then read the second fix, and checked 3ba5478 with the same recorder. Seeds 937173 and 992876 passed, with 839,882 messages saved and 70 power cuts
of a node, and the stories of 22 and 23 lost nothing. Finding 24 did not recur, and was not fixed yet. In 350 simulated runs that put copies back during moves,
42 streams stopped and 5 moves stuck, as before these two fixes. `bin/chaos --minutes 8` (seed 380873) kept every promise too.

## An eighth pass: lanes, sick nodes, compaction and upgrades

By someone new, with a new recorder and checker that are not in this repository. Every node ran four lane threads or more, and ext4 on a loop device made
power cuts real, except under floods. The clients were Java's (idempotent and plain producers, readers, groups of both protocols, Admin) and HTTP devices and readers.
The machine was shared, and the whole rig was at times paused for a minute, so **no limit on time was checked**: not promises 9, 10 and 17. Nor were 13, 15 and 16.

The faults were kills, SIGTERM, power cuts of one node and of all, pauses, stutter by SIGSTOP, the CPU and network faults of `keelson fault`, cuts, lost packets, resets,
slow and frozen disks, moves, flipped bits, and folders that were wiped, put back or rolled back below the file system.

| commits | what was special | faults | saved |
|---|---|---|---|
| cd59fdd, 8853187, 6e5b5af | TLS, four nodes; the last two with compaction | 8, 43, 22 | 115,047, 694,647, 415,416 |
| 500cf93, b8da149, 6e5b5af | 55,000 to 57,000 a second; the second with TLS, the last two with compaction | 9, 15, 18 | 4,651,951, 6,333,323, 6,830,351 |
| just before 8f25127 with compaction merged in, 500cf93, b8da149 | compaction, with moves and wiped nodes; the third with flipped bits instead | 22, 29, 28 | 453,050, 423,714, 366,762 |
| the same merge, 6e5b5af | nine recoveries under load, of moved folders and of two wiped disks, arranged so that nothing may be lost | 7, 6 | 180,414, 140,322 |
| 500cf93, 8853187 | nodes changing between 0.2.0 and 0.3.0 at restarts; then the level raised, and the old data compacted | 24, 26 | 343,753, 424,807 |
| 500cf93 twice, b8da149 | floods from up to 800 raw connections: unfinished and 7 MB publishes, unread fetches, huge Metadata requests | 8, 19, 72 | 57,045, 79,296, 202,264 |

In these 356 faults, 21.7 million saved messages and 84 million reads, nothing saved was lost or moved, and nothing from an idempotent producer was doubled or reordered.
None of 8,983 refused messages was stored. None of 194,196 end offsets and committed offsets was stale, and no group skipped a message. Scans of compacted partitions
checked a key's latest state 3.4 million times, 436,466 of them after its tombstone had gone. As the guarantees allow, plain producers with several requests in flight
were reordered 19 times, and 87 retried messages were acknowledged without an offset. Three wrongs planted in a record were each caught.

Three recoveries with real loss kept all that the survivor had, and the returning replicas served nothing that had been given up. No node ran out of memory under the floods,
under 100 readers of 8 MB messages, under 2,000 strangers' connections, or when asked for 200,000 partitions.

| | what went wrong | now |
|---|---|---|
| 25 | **A quick consumer kept a deleted key.** A leader with a value and its tombstone was stopped, and the others compacted both away. It came back and led. A reader got the value from it, it was killed, and the next leader had no tombstone. The read took 1.8 s, with `delete.retention.ms` at 10 s. Only a script showed this. | Open, and [stated as a limit](../docs/compaction.md#limits). To mend it, a tombstone must stay until it has expired on every replica. One absent replica would then hold all tombstones back, which [the design](store-compaction.md) chose against. |
| 26 | **Floods take more than 250 MB beyond `--memory`**: up to 465 MiB more at `256m`, and 428 at the default, where it was still creeping up after seven minutes. Direct memory peaked at 334 MiB of its limit of 400. It also fell at times, so it looks like pooled buffers and not a leak, but that is not proved. | The guides say so. The launcher still accepts a limit of 250 more. |

One node stopped in good order in the first trial, on a signal that the rig had not sent. Its source was not found, and it did not recur.

**The changed tests,** judged by reading.

| change | as strict as before? |
|---|---|
| `PublishRoutesTest` fills until the disks stay full | Nearly. It asserts the same of a full cluster, but no longer fails if writes resume within 2 s of the first 507. |
| `ArchitectureTest` allows atomics | Looser, on purpose, and for every class, though seven need it. An atomic neither blocks nor starts a thread, so the rule's aim holds. |
| `SimFolder.crash` | The same. It crashes the same files, and doing so twice changed nothing. It relies on files being added only by `put`, which is true today. |
| `SimLoop` runs lanes freely | It tries more orders. But each cycle ends with a pause, so a task left by `atNextPause` never waits a tick as real ones can, and tasks never overlap. Only real processes test those. |
| `FaultsInForce` | A sick CPU and lost packets are new faults, and are excused only on that node. The allowance for remounted nodes (125a305) was looser, and 474b9be has taken it out again. |
| `FinalChecks` exempts pinned partitions from rack spread | The same for all others. It takes the controller's word for what is pinned. |
| reads of compacted partitions | Unchanged for other partitions. For these, any tombstone may be missing at any time, and deleted keys are judged for each replica, not each reader. So the simulator cannot see 25, and only `CleanerTest` holds a tombstone's time. |

The clause for a sole voter in `Replica.hasHeardTheOtherReplicas` is sound. It counts time with no link towards the wait, which falls within the rollback that the guarantees
already except, and the same disk from just before the partition began to grow would not wait for peers at all.
