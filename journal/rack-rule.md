# No rack gains a majority

**The problem.** A spare was placed with racks in mind, but the leader dealt out the votes without them. [One rack came to acknowledge alone](bugs/ld1-one-rack-acknowledges-alone.md).

## The options

| | |
|---|---|
| The controller withdraws a spare that no longer fits. | It did. An unwanted spare keeps its vote for as long as the leader finds it useful, and the controller may be down. |
| A spare may take only the vote of the node that it was made for. | It leaves the old replica free to take another's, which was the very bug, and slows the hiding of two disks where there are no racks. |
| Refuse a swap that adds a pair in one rack. | With five replicas that forbids swaps which cost nothing. |
| **No change gives a rack a majority that neither the present voters nor the placement give it.** | Chosen. It is one filter on each step, needs no new format, and says just what is promised. |

The leader reads the racks from its own copy of the metadata, so they are as new as its assignment.

## What followed from it

- **The old replica takes its vote back early.** Otherwise the partition would need the spare for as long as the second node is bad, and a spare in the second rack could never vote, since only one voter may lack history.
  The ranks change while that holds. A step of its own would have had the two swap back and forth.
- **That swap needs the spare and the old replica at once** if the third voter is dead. Moves avoid such a swap. Here the alternative is to depend on the spare for hours, against a few milliseconds.
- **A lost rack beside a slow disk was hidden only by the bug.** `SparePolicyTest.lostRackGetsNoSparesAndKeepsNoneFromOthers` failed with the rule: the spare had taken the *dead* vote, beside its slow rack mate.
  My first guess was that the swap's caution stopped it from taking the slow one. It was the rule of history: only one of the new voters was known to hold what the spare lacks. So such a spare now copies the history after 10 s, and then votes. The test is unchanged.

## What it costs

| with three racks, unless it says otherwise | 0.6.0 | now |
|---|---|---|
| one bad node, with a free node in its rack | hidden, with slack | the same |
| a bad node in a rack with no free node, while another rack has a spare | had three sound voters, two in one rack | has two sound voters, as with no spare |
| two racks of two nodes, and a bad node in the rack that has two of the replicas | a spare moved the majority to the other rack | no spare |
| two slow disks, of which only one has a free rack mate | the spare took the slower one's vote | it takes its rack mate's |
| a dead node with no free rack mate, and then a slow disk | hidden after one swap | publishes wait for the slow disk for 10 s more, and for the copy of the history. With a bucket there is no copy. |
