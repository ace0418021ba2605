# L18: A hole that 0.2.0 made outlives the upgrade

**How it showed.** A node on 0.2.0 was cut off while a retention was lifted, and expired its copy. After the upgrade it served none of the messages that the others
had. When their disks were replaced in turn, they were rebuilt from it, and the messages were gone.

**Cause.** A log that starts after the partition's committed start was accepted as it was, by readers and by new replicas.

**Fix.** `HoleRepair` notices such a log. A leader asks its followers where theirs start, and a follower asks its leader. The missing messages are copied, and
stored as retained data, while the replica goes on serving. A leader answers "try again" for what only a follower has, where it said "out of range". If every replica
says that it lacks them, the leader commits the new start.

**Still open.** Release 0.2.0 could not read retained data, so the copy waits for feature level 2, and the node's log says so. A disk that is replaced before then can still take the last copy with it.
So can a snapshot from a leader with a hole, if the replica with the last copy has fallen behind the start of that leader's log. A leader does not count a peer that is down or on an earlier release, and lets readers skip what only that peer has.

**Test.** `CleanupThroughTheLogTest`: the four tests of holes, of which `holeDoesNotSpreadBeforeTheFeatureLevelIsRaised` is expected to fail.

**Cost.** A new call, `LOG_RANGE`, at wire version 3. At level 1 a reader of the missing offsets waits until the level is raised, another replica leads, or retention passes them.
