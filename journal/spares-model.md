# The rules for spares, searched in a model

This page has the rules that spares must keep, and the model that checks those rules. [Another](spares.md) has how they are built.

**The problem.** One bad replica leaves its partitions no slack. Beside a dead node, a slow disk made 17 partitions wait 3 s a publish for 635 s.
A *spare* takes the bad replica's vote within seconds, because it starts near the end of the log and copies no history. But Raft takes an acknowledgment of index N to vouch for all before N, and a spare's does not.
A trial that simply started new replicas at the commit index lost all 4,100 saved messages of its partition.

## The model

`SpareModel`, in the tests of `partition.spare`, has one partition with the voters A, B and C, and up to two newcomers: spares, or whole replicas.
It has real terms and logs, deposed leaders that go on, a leader whose own disk is behind, swaps that are called off, learners that campaign, trims, and deleted logs.
Its faults are a leader's crash, a wiped disk, and a reboot that may be a rollback, with or without a witness. Pauses, cuts and slow disks only keep steps from happening, and the search tries every order.

It has **no policy**. Any member may replace any voter at any time, however far behind it is, if the rules allow that. So safety does not rest on "caught up", on health or on timing, and the policy can change freely.

In every state:

1. Each saved entry is fsynced on a majority of the voters, unless retention or the bucket covers it. A failed disk counts for what it held, until it is replaced or has caught up.
2. No saved entry is replaced, and no term has two leaders.
3. A leader that serves readers has every saved entry.
4. With any one member away for good, and also every member that has lost its vote, the rest can elect a whole leader. So one further *absence* is never worse with a spare than without. A further lost disk can be: see below.
5. A recovery from any set of survivors leaves no silent gap, and drops no saved entry that a survivor has. It goes on with all that a whole survivor has of them.
6. No deletion leaves on one disk an entry that a voting spare lacks. Here a failed disk counts for nothing.

| newcomers | entries | terms | faults and extras | states |
|---|---|---|---|---|
| a spare | 5 | 2 | | 467,792 |
| a spare | 4 | 2 | a rollback | 4,855,997 |
| two spares | 5 | 1 | | 325,466 |
| a spare | 6 | 2 | deletions, recoveries † | 1,630,300 |
| a spare | 5 | 3 | † | 5,094,998 |
| a spare | 5 | 2 | a trim † | 21,396,968 |
| a spare | 5 | 2 | publishes between the changes † | 14,449,625 |
| a spare | 5 | 2 | a wipe † | 2,085,597 |
| two spares | 5 | 1 | a wipe, deletions † | 2,104,391 |
| two spares | 5 | 1 | a rollback † | 20,732,859 |
| a spare and a whole replica | 5 | 1 | a wipe, recoveries † | 2,633,636 |
| a spare and a whole replica | 5 | 1 | a wipe, deletions † | 3,061,178 |
| a spare | 5 | 1 | a rollback, an absence, deletions † | 5,422,174 |
| a spare | 4 | 2 | a rollback, an absence † | 50,012,653 |

The counts are from before a new leader could [begin a swap at once](time-to-hide.md#what-changed). None breaks a promise. Those with a † run only under `bin/search-models`, and take about 12 minutes on one core.

## The rules

`SpareModelTest` leaves out each of 29 rules in turn, and prints the shortest story that then breaks a promise. It also searches the same scope with all the rules, so nothing else is to blame. D and E are the newcomers.

| rule | without it |
|---|---|
| **Before any change of voters, a majority of the new voters have fsynced all that a spare among them lacks.** | A and B save a message. D replaces B, and it is only on A. |
| The leader counts for that only by its own disk. | B and C saved it, A had it in memory, and D replaces C. |
| A holder's report ends when the leader hears of its reboot. | B acknowledged an entry, went back, and compared logs before anyone else had it on disk. D then replaces C on B's old word. |
| That is checked when the vote is given, and not when the spare is made. | All had it when D was made. Then C is wiped, an empty E takes its place, and D replaces B. |
| It is checked at every change, and not only when a spare joins. | With D voting, the old C comes back in place of B, while it is still behind. |
| One spare holds no history for another. So at most one vote lacks history. | A, D and E vote. A dies, and nobody can serve. |
| The membership says who is a spare, and where it starts. | A later leader makes no check. |
| No move makes a spare an ordinary replica before it is whole. | The same. |
| The swap commits on the old majority too. Memory is no disk. | Two leaders; a message on one disk. |
| A spare sends no snapshot, and serves no reader. | C installs D's gap, is elected, and serves without the history. |
| It drops only what a committed trim covers, and its start is never taken for a trim. | Saved messages are on too few disks. |
| It votes by its log, and can be elected. | A message that A and D saved is replaced; or nobody can win once A is dead. |
| **As leader, it hands over without waiting for a commit.** | See below. |
| **A trim that covers its start makes it whole, with no change of membership.** | See below. |
| Its term and its log's end count in the comparison after a reboot. | A goes back, and forgets what it saved with D, or that it led. |
| **A spare that is made while a node is out shuts that node out from its start.** | See below. |
| The metadata names each spare before it joins. A log is deleted only once a membership without it is committed. | A rebooted replica does not ask D; or the old replica is deleted while its copies still count. |
| **A spare that went back to before it was made starts again where it did,** and no later. | What A and D saved since its start is only on A. |
| **While a spare votes, a whole log is deleted only if three others have what the spare lacks.** | D replaces C, B's disk is wiped, and C is deleted. The history is on A alone. |
| A recovery goes on from the best log, takes no spare for a whole one, and keeps what only a spare or a learner has. | A silent gap; dropped messages. |

## What the search changed

The design had six rules. Writing the model, and searching it, gave these.

- **The first rule is about every change.** The design checked only when a spare gets its vote. But to swap the old replica back in place of *another* voter, or to refill a wiped disk, also changes who holds the history.
  A wiped voter is today removed before its successor votes. With a spare that leaves two voters, of which one has the history, so the same check refuses it, and the successor must swap.
- **A leading spare cannot wait for a commit.** A learner that wins today steps down after one commit. During a swap, a spare's commit needs the replica whose vote it shares, and that one may be behind the spare's start, where only a snapshot helps.
  So it gives a whole voter its log, in memory, and sends TimeoutNow. One such voter always has the spare's first entry, by the first rule.
- **Wholeness cannot wait for a membership either.** D applies a trim beyond slow B's end, and A dies. B needs a snapshot, which D may not send until a membership calls it whole, and that needs B to commit.
  So "whole" is a fact on the spare's own disk, which it reports. A leader goes on treating it as a spare until it has heard that.
- **A witness does not cover a newcomer.** This one the search found, in rules that I took to be right. A and B shut C out. A begins the swap, and only D stores that. D is elected by A and C, to which it still talks.
  A goes back to its note, compares with B alone, and finds no trace of D or of its term. My first rule was that such a spare is no witness, which does not help, since nobody asks it.
  So every member that the metadata names must shut the absent node out: those named before the absence by the note, and later ones from their first message.
  **The same steps fit an ordinary move in 0.5.0,** which `RestartModel` misses because its swap begins atomically. They take a rollback of a volume and of its term ceiling, a leader that fails inside a swap, and an absent node that reaches only the newcomer,
  whose word of that return must not reach the witness. The simulator has since [shown that](bugs/witness-does-not-cover-a-newcomer.md). The code mends it by another rule: a rebooted replica asks every member that the metadata names.
- **The invariant must count the voters as the committing leader did.** I first used the last *committed* membership, and the search broke that with no fault: once the end of a swap is in the leader's log, earlier entries commit on the new voters alone.
  That is sound, since any election under the shared vote needs one of those two. The simulator's check must make the same choice.

## What a second reader found

Another model tried to refute this one. It widened four steps (a leading spare changes the voters; any one voter is added or removed; a trim with a rollback; two spares in two terms), and none broke a promise. But the model was blind in three places, which were closed before spares were built.

- **To delete the old replica can leave one real copy.** D replaces C, B's disk is wiped or goes back, and C is deleted. The history is then on A alone, where without a spare it would be on A and C. Promise 1 misses that, since a failed disk counts for what it held.
  So one more rule is needed: **while a spare votes, no whole log is deleted,** by a drain or a removal either. Promise 6 is for that, and is little more than the rule again.
  That kept a sound node's drain waiting beside a slow disk. So a log may now go once three others are known to have what the spare lacks, and a slow learner can be one of them. The counts above are from before that change.
- **"In their present incarnations" was not shown to be needed.** I guessed that it was not, since a disk that goes back just after the swap does the same harm. So I let the leader believe any old report, and the search refuted me in 15 steps.
  An old report is harmless only until the rebooted replica has compared logs, since its floor then covers whatever was done on its word.
- **The second half of promise 5 could not fail while all the rules held.** A recovery that always chose an empty log passed too. The promise now has a third part, searched with two terms at most.
  With three, I expect a later log to outrank one with more saved entries, as in figure 8 of the Raft paper. Those are then set aside, and not lost.

A spare that goes back to before it was made was not searched either. That gave the rule that it keeps its start.

## What it leaves out

- Five replicas, compaction, transactions, clones, and two disks that fail together. The simulator must cross spares with those.
- A spare that two leaders make, each with its own start ([NR2](bugs/nr2-spare-starts-later-than-named.md)).
- How a replica learns who is a spare. All know that at once, and a rollback never undoes it, nor a trim. So "the membership says" is only imitated.
- A spare's part in repairs, copies and uploads. Its hand-over is a condition in promise 4, and never a step. Promise 3 looks only at where a log starts.
- Stale metadata. The model knows at once which members the metadata names, and one step stands for "a leader has committed the version that lets this member go".
- How an absence begins and ends, which `RestartModel` has. Here all members shut the node out in one step.
- A follower's entries that are not yet fsynced, and a rollback to a tail that has since been replaced.
- Promise 4 during an absence, after a rollback, or once a wiped voter has been removed: the restart rule has its own waits, and two voters need each other.
- A recovery is checked as a choice among logs, and the partition does not run on after it. Its three rules, and that about readers, are nearly restatements of the promises that they keep.
- States are told apart by a hash of 64 bits. In the largest scope, the chance that any two were taken for one is under 1 in 10,000.
- A change of voters that follows an uncommitted change of learners, which the code allows. The model's logs have no learners, and the simulator's check of memberships was widened for it.

## In the simulator

`SavedCopies` holds promise 1 and the rule about deletions in every simulation. It does not ask the nodes who is a spare: any log counts as one that begins after a message which is neither trimmed nor in the bucket.
Ordinary runs have three nodes or short faults too often, so `bin/simulate --spares` makes one node after another bad for 3 to 25 s, under the usual faults. About four spares vote in such a run.
