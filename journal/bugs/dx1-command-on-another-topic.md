# DX1: A command comes on another topic than it was published to

**Found by** a model, testing the fixes that followed 0.6.0.

**How it showed.** A rule for `cmd/{key}/lock` was added beside one for `cmd/{key}/open`. Subscribers of `cmd/7/open` then got what was published to `cmd/7/lock`, as an `open`.

**Cause.** Each list in [the history of rules](../mqtt-rule-history.md) made a topic of the record, and the first that a filter wanted was taken. The older list did not know `lock`, so it made `open` of the key.

**Fix.** If any list leads from the published topic to the record's place, the record has that topic alone.

**Cost.** None.

**Test.** `MqttRuleChangeTest.anOlderListGivesAMessageNoOtherTopicThanItWasPublishedTo`.
