# L9: A topic that was refused appears with the defaults

**Found by** the outside audit.

**How it showed.** MirrorMaker copied a compacted, endless topic with `max.message.bytes=10485760`. Keelson refused to create it, and then created it on first use, with a retention of seven days.

**Cause.** Nothing connected a refusal with the next request for the same name, which may reach any node.

**Fix.** The controller keeps the names whose creation was refused among the metadata's values (`RefusedTopics`), and refuses to create those on first use until they are created by name.
A listener that refuses a topic itself gives that answer only once the controller has noted it. No name is forgotten to make room: the names that are most alike give way to their common prefix. That happens only under the longest prefix that takes half of the room, or one user's flood would widen the others' refusals to prefixes too. The two values that Kafka takes and that can be lowered with no loss, `max.message.bytes` and
`compression.zstd.level`, are lowered for Kafka clients instead of refused. The guide's settings leave out `remote.storage.enable`.

A topic that is refused all the same fails its MirrorMaker task, and so stops the other topics of that task. A Kafka producer has no answer that means "skip this one" (`MirrorMakerIT.topicWhoseSettingsAreRefusedStopsNoOther`).
A node could know MirrorMaker by its client ID, as for [N15](n15-one-message-stops-the-backup.md), and leave out what it refuses. That was not built: the guide already leaves out the known settings, and to drop an unknown one, which may say how long messages are kept, is a guess.
A creation that times out has not been refused, and as in Kafka its topic can then be created on first use. The guide turns that off for the move.

**Test.** `RefusedTopicsTest`, `AutoTopicCreationTest`, `RefusedStreamTest`.

**Cost.** A new key among the values, for 140 KB at most, and an ignorable field in `CreateTopics`. A controller of an earlier release ignores both. A refusal now waits for the controller. After thousands of refusals, whole prefixes are no longer created on first use.
