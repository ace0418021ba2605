# K14: Two checks at once both say "safe"

**Found by** a model, by reading.

**How it showed.** `keelson node check` told nodes 2 and 3 of three that each was safe to stop. Two pods that are evicted together run just those two checks.

**Cause.** A check only looked.

**Fix.** A check that would say "safe" first leaves a claim on the node that it names, and then asks all nodes again (`StopClaim`). A node with a claim counts as gone, for majorities and for the history beside a spare.
Each check writes before it reads, so of two at least one sees the other. The claim ends after 30 s, or with the process. A node that does not answer needs none, since it counts as gone already.

| where to keep the claim | |
|---|---|
| In the metadata | It needs a feature level, so it would not guard the upgrade to this release. A restart would have to end it by a second change. |
| On every node | A restart of the named node would not end it, and three checks on five replicas can each miss one other. |
| **On the named node, in memory** | Whatever loses the claim also makes the node count as gone. |

The command claims, through `POST`. A `GET` sees claims but makes none, or a monitor that polled it would hold up a rolling restart for good.

**Who counts.** The status and the list of troubled partitions had their own count of a majority, over all slots and spares. Both now ask `Placement.hasMajority` with the leader's roster, as Kafka's Metadata and the spares' policy do.
The check and a stream's description read the leader's own report, since gossip may be a moment old.

**Test.** `StopCheckTest.twoNodesOfThreeAreNotBothToldThatTheyMayStop` and the two after it, and `SpareStatusTest.twoOfTheThreeWithTheHistoryAreNotBothToldThatTheyMayStop`.

**Cost.** A check that says "safe" takes two more rounds, about 0.3 s. The command cannot survey several nodes in a row, and each call is audited. Two checks at once can both be refused, and `--wait` then repeats them at random times.
A node of 0.6.0 keeps no claim, and makes none when it is asked.
