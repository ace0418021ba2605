# L18: A hole that 0.2.0 made outlives the upgrade

**How it showed.** A node on 0.2.0 was cut off while a retention was lifted, and expired its copy. After the upgrade it served none of the messages that the others
had. When their disks were replaced in turn, they were rebuilt from it, and the messages were gone.

**Cause.** A log that starts after the partition's committed start was accepted as it was, by readers and by new replicas.

**Fix.** `HoleRepair` notices such a log. A leader asks its followers where theirs start, and a follower asks its leader. The missing Raft entries are copied with the call that
repairs damage, and put before the log as ordinary segments (`EntryCopy`), while the replica goes on serving. So 0.2.0 can give them, and can still read the folder. Only a log that has been compacted
since is filled with retained data. A first fix always used retained data, and so had to wait for feature level 2: a disk that was replaced before then took the last copy with it.

A copy outlasts a short absence of its source, and the status counts the replica as awaiting repair between attempts too.

A leader answers "try again" for what only a follower has, where it said "out of range". If the stream has no retention, it does so too until every follower has answered.
If every replica says that it lacks the messages, the leader commits the new start.

**Still open.** If the only replica that kept the messages has fallen behind the start of every other log, the leader's snapshot replaces them. What lies between is gone everywhere,
and no format that 0.2.0 reads can hold a log with a gap. Under a retention, a leader does not wait for a peer that is down, since every such stream has holes in an upgrade.

**Test.** `CleanupThroughTheLogTest`: the tests of holes, of which `lastCopyOutlivesASnapshotFromALeaderWithAHole` and `norDoesItUnderARetention` are expected to fail.

**Cost.** A new call, `LOG_RANGE`, at wire version 3. In an upgrade, replicas copy the few segments by which their starts differ. A reader of the missing offsets waits for the copy.
