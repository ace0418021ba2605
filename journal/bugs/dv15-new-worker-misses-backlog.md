# DV15: A new worker misses its share's backlog after a change of rules

**Found by** a model, while it fixed [DV3](dv3-new-rule-drops-backlog.md).

**How it showed.** A shared subscription had a backlog, and a rule then moved its topic. A worker that subscribed after that got none of the backlog. If the rule had only changed the key, it passed over the backlog for good.

**Cause.** A member followed [the lists of rules](../mqtt-rule-history.md) since its own subscription, while the share's offsets date from the share's.

**Fix.** The keeper tells each member when the share was made. If more lists count from then, the member takes that moment for its own, and reads nothing until it has reviewed its streams. The field is ignorable, so it needs no level.

**Cost.** Such a member begins a tick later. At first a former stream's writers could also pose as the topic for as long as the share lasted ([FW1](fw1-former-stream-poses-to-workers.md)).

**Test.** `MqttRuleChangeTest.aNewWorkerGetsItsSharesBacklogInAFormerStream` and `aNewWorkerGetsWhatRulesStoredThatCameAndWentWhileItsShareHadNoWorker`.
