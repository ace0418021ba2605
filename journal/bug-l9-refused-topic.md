# L9: A topic that was refused appears with the defaults

**How it showed.** MirrorMaker copied a compacted, endless topic with `max.message.bytes=10485760`. Keelson refused to create it, and then created it on first use, with a retention of seven days.

**Cause.** Nothing connected a refusal with the next request for the same name, which may reach any node.

**Fix.** The controller keeps the names whose creation was refused among the metadata's values (`RefusedTopics`), and refuses to create those on first use until they are created by name.
A listener that refuses a topic itself tells the controller before it answers. The two values that Kafka takes and that can be lowered with no loss, `max.message.bytes` and
`compression.zstd.level`, are lowered for Kafka clients instead of refused. The guide's settings leave out `remote.storage.enable`.

A topic that is refused all the same fails its MirrorMaker task, and so stops the other topics of that task. A Kafka producer has no answer that means "skip this one".
If the controller is out of reach for the whole of a refused request, the name is not remembered.

**Test.** `RefusedTopicsTest`, `AutoTopicCreationTest`.

**Cost.** A new key among the values, for 2,000 names at most, and an ignorable field in `CreateTopics`. A controller of an earlier release ignores both. A refusal now waits for the controller.
