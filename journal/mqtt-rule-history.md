# Reading messages by the topic rules that stored them

**The problem.** A record has a stream and a key, and its topic follows from the rules. 0.6.0 used the reading node's present rules for all records. A model that tested it lost backlogs, had commands replayed and stored repeats twice,
all in a plain rolling restart ([DV3](bugs/dv3-new-rule-drops-backlog.md), [DV4](bugs/dv4-rule-change-replays.md), [DV6](bugs/dv6-repeat-across-a-rule.md)).

**The decision.** Each node that listens notes its list in the metadata (`RuleHistory`), and accepts connections only once that is done.

- A session follows every list that some node has had since the session's place: their streams, and the topics that they make of a record.
- When no node has a list any more, the session finds its partitions' ends. Once it has acknowledged all up to there, that list no longer counts for it (`RuleChange`).
- Until then a message waits for the partitions where its topic went by older lists. If two wait for each other, the first goes. A list that is taken up again has [a new era](bugs/dx2-rule-taken-back-reorders.md).
- A will is placed anew if no node has the rules any more by which it was accepted.
- Rights are still judged by the present rules when a subscription is made, and by stream and key for each message.

These options were weighed, and not built:

| option | why not |
|---|---|
| Trust `mqtt.topic`, and else `STREAM/KEY` | Whoever may write to any stream could pose as any topic. |
| Accept `STREAM/KEY` before the partition's last opening | It cannot check the header of a rule that was removed. Nodes store by the old rules after the opening. A stream that was made while the session was away is never found. |
| Let all former lists count for ever | A former stream's writers could pose as the topic for good. |
| Move the rules into the metadata, and switch at once | It changes how they are given, and would still need the former lists. |

The values are new keys, and the sessions' fields are ignorable, so no level is needed.

**Cost.** One publisher sent 40,000 messages at QoS 0 to 20 subscribers, with three nodes and the clients on four shared cores. That was done in three alternating runs of each build, with three warm rounds in each.
The nodes took 6.9 to 8.9 s of CPU in 0.6.0 (mean 7.8), and 6.2 to 9.3 s with this and the fixes for slow clients (mean 8.1). The rounds took 4.1 to 6.3 s, and 4.6 to 7.1 s. The noise is larger than the difference.

**Wrong guesses.** A removed node's list first ended "at the latest note", and so counted again whenever a node was added. Its end is now a note of its own. 0 first stood for "no list", and that is the digest of the empty one. So the default was never noted, which the tests showed at once.

**What is left.**

- Lists from before the upgrade are unknown, so rules must not change in the same restart.
- A shared subscription has no single place. Its members follow all lists since it was made ([DV15](bugs/dv15-new-worker-misses-backlog.md)), in no order between streams, and up to the opening after the last one's end ([FW1](bugs/fw1-former-stream-poses-to-workers.md)).
- A node whose metadata lacks another's new list passes over a message that this has stored under a new key in the same stream.

