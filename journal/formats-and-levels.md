# Formats that can change

## The problem

Eight version numbers, on disk and between nodes, were each compared for equality, and every layout was positional. Adding one field to a
heartbeat or to a topic meant stopping the cluster. Worse, a write-ahead record of an unknown type counted as damage: a node that
was started on an earlier release would have set its log aside and come back as a learner. Compaction needed new records, so this had to come first.

## The encoding

| option | for | against |
|---|---|---|
| Protocol Buffers | known to all, with tools | A compiler in the build, and a second set of classes to copy to and from. An unknown field is always skipped. |
| Kafka's message generator | the same idea as its tagged fields | It is a build tool of Kafka's, with the same second set of classes. |
| a length before each record, and new fields at its end | the least code | An unknown field is always skipped, and a field can never be left out or retired. |
| **tags behind the fixed fields, each marked as ignorable or not** | about a hundred lines on top of the existing `Encoder` and `Decoder`; a record with no new field costs one byte more | Readers and writers are still written by hand, in pairs. |

What decided it was the word *always*. Suppose a command gains a field, and someone forgets to put it behind a level. An old controller that
skips the field carries out another command than the one that was given, and says that it is done. So here an unknown field is refused unless
its writer has said that it may be skipped, as with the critical extensions of X.509. A heartbeat went from 58 bytes to 60. Nothing on the path of a publish changed.

## Raising the level

The first design was Kafka's: each node registers its range, and the controller raises the level in one commit if all the ranges allow. But a registration
is old news. A node can be downgraded and be serving again before the controller has heard, and the raise then locks it out. And a node can store an entry of the
new level before its own copy of the metadata has that level, so nothing in its folder warns an earlier release.

| option | what goes wrong |
|---|---|
| one commit, on the registrations | In 27 of 100 seeds of `RandomUpgradeTest`, the level rose while a member ran the old release. |
| ask each node just before the commit | Not built. It narrows the window, but a paused controller opens it again, and folders are still unmarked. |
| **commit a target, have each node mark its folder, then commit the level** | None of 300 seeds. A stalled disk holds up the raise, and the other nodes cannot be downgraded until it is called off. |

CockroachDB also has every node persist a version before the cluster moves on. A slow disk thus delays one operator's command, which is the one place where Keelson
waits for every disk. No client waits for it.

The mark is a note in the write-ahead log, and the checkpoint's header repeats it. Keeping it only in the metadata would have been less code. But the store rewrites its
checkpoint at each start, before the metadata is read, and an unreadable checkpoint is set aside.

## Wrong guesses

- The random test first demanded that *any* registered node which starts on the old release keeps running. Seed 157 of 300 failed. A node that joins after the raise
  has no mark until the metadata has reached its disk, so it can start on the old release, and stops when it hears from a peer. That is the right outcome, and not a race with the raise.
  The test now makes that demand of the nodes that registered before the level rose.
- A node's release is part of its registration, and a node is ready only once its registration is current. That would have kept an upgraded node from serving while there is no controller. Readiness now ignores the release.
- An unpacked fixture is a copied folder, so its node does not vote. The fixture test has to run `keelson recover` first, as an operator would.

## What is not covered

- The simulator's mixed clusters run one build with different ranges. Only `RollingUpgradeIT` and `FolderFixtureIT` run or read what an earlier build made.
- Fixtures come from one node, so the notes that a node keeps about its peers are tested only from the previous release, by `RollingUpgradeIT`.
- Nothing checks mechanically that a new field is behind a level. If one is not, and those two tests use it, the earlier release refuses it and they fail.
