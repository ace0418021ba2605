# When the only peer that knows a disk is old is away

**The problem.** A restarted node waited 1 s for its peers to show their marks, and then voted. An audit gave the
schedule that beats this. C is cut off. A and B save a message. B is put back to a moment when C could still have
known everything about it; A is paused; C returns. B and C elect a leader, and the message is gone.
`ProbationTest` tells that story.

**It cannot be closed for free.** Leave out the rollback, and let B simply crash at the moment of the backup: B and C
then hold the same bytes and have seen the same packets, are a healthy majority, and are expected to go on without A.
Whatever they do in one history they do in the other. So all that can be chosen is how often they are left in that
doubt, and what they do then.

**Options** (compared by argument, and in the stories).

| | closes | costs |
|---|---|---|
| Wait for every peer, for ever | all of it | One dead machine and one restart stop streams until an operator acts. No other Raft system asks that. |
| A longer wait, for the whole node | absences shorter than the wait | A node with one dead neighbour votes in none of its streams meanwhile. |
| Record each start with a majority of some witnesses | rollbacks to an earlier run | It needs four nodes, misses a snapshot of a running node, and makes a stream depend on nodes that hold none of it. |
| Gather more evidence, and wait only where doubt is left | most | About 150 lines. |

**Choice: the last.**

- The wait is for each stream, and ends when that stream's other nodes have been heard. With everyone up it costs nothing.
- A peer that redials and is *refused* knows that the node's machine is there and the process is not. If it has had
  the node in sight in that way ever since the run that its mark names, there was no unseen run, and its word is enough.
  That covers a crash and restart while a third node is dead, the one case where 30 s would be most of the outage.
- The store notices when its files are copies. That is how a person restores a backup, so it waits without limit.
- Otherwise the wait is 30 s, and is a setting. It falls on streams that have just been down for a reboot anyway.

**Two wrong turns,** both caught on a second reading and not by a test. The first draft excused a replica that was not
a voter, as having promised nothing; but the disk may be from before its promotion. It also held back only the replicas
that were recovered; but the disk may be from before the stream existed, and would be given the same seat again.

**Four more, found by an audit** of that first version (716ac0a), each of which lost a message, one of them on real processes too.

| the flaw | now |
|---|---|
| When a link was made a second time, the peer had had *this* run in sight, and that passed for the last. | Its mark must name the run before. |
| After a second restart it had watched the run before, but that was the restored one. | That run must itself have been cleared, and this is kept on disk. |
| A paused peer read old heartbeats as it woke, and took them for sight of the node. | After a gap, frames count only once they have kept coming for a second. |
| A backup with no replicas ended the wait at once, and was then given its old seats. | The wait is not over until the metadata is known to be current. |

Three of the four were in the shortcut for a watched restart, so a copied folder no longer gets it. The random runs had
missed them because they always arrange a witness for a rollback. `AbsentWitnessTest` arranges that there is none, and then
does random harm to the other two nodes. The first version fails 144 of its 151 cases; the present one passed 2,000.

**And three more, by [a second audit](audit.md#the-rule-for-votes-after-a-restart)** (of bea8287).

| the flaw | now |
|---|---|
| Votes were withheld, but not acknowledgments, so a deposed leader could commit with the old disk. We had argued that the restart's term ceiling rules this out; the ceiling is rolled back too. | A replica on probation ignores leaders. |
| A wiped peer counted as heard. | For a copied folder, a voter is heard only from the disk that it voted with. Asking that of every restart was tried: one lost disk and one restart then stopped a stream for 30 s, waiting for a word that could never come. |
| A firewall that rejects connections passed for a closed port. | A link that ended in silence gives no sight, and a wait longer than the default turns the short cut off. With the default, a firewall that also resets the link still fools it. |

That made four faults in the short cut, and we nearly removed it. It stays because a process that restarts while another node is dead is far more common than a
snapshot restored behind such a firewall, and those who can meet the second are already told to lengthen the wait.

**The simulator's deadline changed with the promise.** Half of its runs set the wait to 1 s, and keep the old deadline
for progress. The rest use the default, and add 29 s for a stream that is seen to wait while some node is kept down.
At first they added it for every stream, which the audit found to be over three times as often as needed.

**A stall that the rule itself made** (seeds 6354 and 85853, the only failures of 100,000 at 8e86705). A move was replacing two voters, and one had
gone. The newcomer for the other then restarted on a copied folder. It took the node that had gone for one that had lost its memory, since
that was a seat of the plan and no voter, and so it did not count. The move waited for it to count, for ever. Now a leaving seat is excused once
the replica's own committed membership, made under the present plan, is without it (575a483). Whatever that seat helped to commit is then in this log.

**That fix widened an older hole**, which the next audit found within minutes. A copy was judged by its own plan, which is as old as its log, and the
verdict was never taken back. If the stream had moved since, the plan's nodes could all vouch for it while the one voter that knew better was not
asked. With 30 ms of lag on the network, the verdict came before the newer metadata, and a saved message was lost in 20 seeds of 20. I had seen that the plan could be
stale, and let it pass because it was no worse than before. A copy now first gets the metadata of each node in its plan, unless the controller has answered it (61029c7).
Waiting for the controller alone was only reasoned about: its own replicas may be the copies.

**And one more, by the same audit.** The copy held the stream under an old seat, and its node had since left and been given the stream again. The new
replica is made only when the old one's deletion is durable. On a slow disk the old one was cleared first, probation ended for the node, and the new one began
empty and fully trusted, under a name that had voted. Probation now lasts while a seat is waiting for its replica; `RegivenSeatTest` has the story.
Each audit that has aimed at this rule has found such a corner, so expect more. All have needed a folder or a disk to be put back, which the guide forbids.
