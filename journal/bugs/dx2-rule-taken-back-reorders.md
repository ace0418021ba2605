# DX2: A backlog loses its order when a rule is taken back

**Found by** a model, testing the fixes that followed 0.6.0.

**How it showed.** A rule moved a topic to another stream, and was taken back while a device was away. The device got every command once, but those from the rule's time came first.

**Cause.** [The history of rules](../mqtt-rule-history.md) has one era for each list, so the restored list counts as the newer. Its partition has both the oldest and the newest messages, and all of them wait for the other stream.

**What a fix needs.** An era for each time that a list was taken up, and the offset at which each began. Openings do not give that: other nodes store by the old list after one.

**Worked through since, and not built.** The opening after the list's first new note does part the two eras, if every node had given the list up. The difficulty is the waiting.

| design | why not |
|---|---|
| Date each message by the openings, and have it wait for its topic's earlier eras. | A partition does not wait for one that is itself held back, so the newest messages would still go first. Without that rule, this order and `KeyOrder` can wait for each other. |
| Read all partitions up to that opening first. | The same circle with `KeyOrder`, and one partition that is down would stop all of a session's newer messages. |

**Fix.** The first design, with a better rule against circles. A list has an era for each time that it was taken up, and the opening after an era's end parts two stays in one partition. A partition still does not wait for one that is held back, but only if that one could not go on now. So a circle is broken as before, and a partition that is merely about to be let go is waited for.

**Cost.** A session that crosses a change of rules also asks for each partition's milestones.

**What stays.** If some node kept the old list all the time, both lists were in force at once, and their messages have no order between the two streams.

**Test.** `MqttRuleChangeTest.aBacklogKeepsItsOrderThoughARuleIsTakenBack`.

**Test of what is left.** Only one node of three ever has the rule. `MqttRuleChangeTest.aBacklogKeepsItsOrderThoughARuleIsTakenBackBeforeEveryNodeHadIt` is expected to fail.
