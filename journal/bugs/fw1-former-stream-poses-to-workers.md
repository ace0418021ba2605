# FW1: A former stream's writers pose as a topic to a shared subscription

**Found by** a model that tested the fix of [DV15](dv15-new-worker-misses-backlog.md), whose entry had named it as a cost.

**How it showed.** A rule moved `commands/#` from the stream `commands` to `orders`. The share's backlog was read, and all its workers were replaced.
A message that was then written to `commands` over HTTP reached a worker as `commands/7/door`. A plain session got it under the stream's bare name.

**Cause.** A member followed every list of rules since its share was made, at every offset. Only a plain session ever left a list behind.

**Fix.** Once no node has a list any more, the cluster makes one more opening, which each partition notes in its log. From there on, members judge messages by the lists in force (`FormerRules`).
That needs no agreement between members. Each partition's end at the time of connecting would not do, since what was written while no worker was there would still get through.

**Cost.** One more opening for each change of rules, and a question to each partition when a member of an older share connects.
A message that only a former list gives its topic waits for that answer. If it is too late it also waits for the controller, since a node may have taken up that list again.

**What is left.** The opening comes a second or two after the list's end, and not below level 7. After a further change, unread messages from between the two are judged by all the lists, as for a plain session.

**Test.** `MqttRuleChangeTest.aFormerStreamsWriterCannotPoseAsAWorkersTopic`.
