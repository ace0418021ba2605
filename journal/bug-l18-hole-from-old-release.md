# L18: A hole that 0.2.0 made outlives the upgrade

**Found by** the outside audit.

**How it showed.** A node on 0.2.0 was cut off while a retention was lifted, and expired its copy. After the upgrade it served none of the messages that the others
had. When their disks were replaced in turn, they were rebuilt from it, and the messages were gone.

**Cause.** A log that starts after the partition's committed start was accepted as it was, by readers and by new replicas.

**Fix.** `HoleRepair` notices such a log. A leader asks its followers where theirs start, and a follower asks its leader. The missing Raft entries are copied with the call that
repairs damage, and put before the log as ordinary segments (`EntryCopy`), while the replica goes on serving. So 0.2.0 can give them, and can still read the folder. Only a log that has been compacted
since is filled with retained data. A first fix always used retained data, and so had to wait for feature level 2: a disk that was replaced before then took the last copy with it.

A copy outlasts a short absence of its source, and the status counts the replica as awaiting repair between attempts too.

A leader answers "try again" for what only a follower has, where it said "out of range". It does so too until every follower has answered, unless its log is at the stream's limit on size.
If every replica says that it lacks the messages, the leader commits the new start.

The only replica that kept the messages may have fallen behind the start of every other log, and a snapshot would replace them. The leader withholds the snapshot until it has copied them, as retained data with a gap.
0.2.0 cannot read that, so the copy waits for feature level 2. Entries made up to fill the gap would be readable, but a follower that took them would miss the real ones' changes to members and producers.
The follower may not know that its last entries were committed. The leader tells it the term at its own base, which settles those of that term.

**Relatives** that a tester of the fix found:
- The leader told its base only to a follower that it knew to need a snapshot, but judged the answer by what it knew when that came. If it learned in between, the snapshot went over the last copy: in 284 of 500 streams in one run.
  Now an answer allows a snapshot, or a new start, only if the follower needed one when it was asked. A follower that cannot use the base yet, since it has not heard who leads, says so.
- While a snapshot was withheld, the status said that all was well. Now the follower counts as a missing replica, and the status is `degraded` and gives the ways out.
- A follower that had only deleted messages was kept waiting too. So was an empty one, for as long as its leader was copying a hole.

Of two followers that end in the hole and start alike, the leader now copies from the longer.

**Still open.** Such a replica still gives its messages up if the stream has a retention, or is compacted. Under a retention it is nearly always one that was away while they rightly expired. It looks the same as one whose peers went by
a retention that has since been raised: the metadata keeps no earlier settings, a log's ages leave out the time that it was down, and timestamps are the producers'. To keep them would bring expired messages back in ordinary upgrades,
and hold replicas behind. Under compaction, their tombstones may have been in the gap. Last entries of an earlier term cannot be told from ones that never committed, and go too. So do those that only a second such replica has.
A leader that still runs an earlier release sends its snapshot without asking.

**Test.** `CleanupThroughTheLogTest`: the tests of holes and of last copies, of which five are expected to fail: `partitionThatKeepsAFollowerWaiting…` (see the cost), `lastCopyFromBeforeAGapIsKeptUnderALongerRetention`,
`lastCopyFromBeforeAGapIsKeptUnderCompaction`, `lastCopyOfAnEarlierTermIsKept…` and `lastCopiesOfTwoReplicas…`. The earlier leader has no test, since the simulator has only this release's code.

**Cost.** A new call, `LOG_RANGE`, at wire version 3. In an upgrade, replicas copy the few segments by which their starts differ. A reader of the missing offsets waits for the copy, and for any replica that is down.
A follower whose snapshot is withheld does not count towards a majority, so its partition can be unavailable until the level is raised or a retention is set. Until then a read from the start is answered "try again",
since to begin later would skip messages.
