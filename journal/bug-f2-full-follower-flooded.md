# F2: A full follower is flooded with its backlog

**How it showed.** One disk was full and 650 MB behind. When another node had slow syncs or stopped, the full one lost its reserve in 3 s, died, and could not start.

**Cause.** A leader sent a full follower all that it lacked whenever a commit was stalled, and nothing told it how much would fit.

**Fix.** A full node says in its heartbeats how many bytes of messages it can still take: the first quarter of its reserve, less the log that a start would replay. A leader sends it messages only if all that it lacks of the partition fits.
Once a partition refuses publishes, those that it has taken go to a follower that is not behind in any case, or no deletion could commit after them.

Stopping the link's credit at a floor was not chosen. The controller, consumer groups and `Trim` entries share that credit, and are the way out of a full disk.

**Test.** `FullDiskTest.fullFollowerKeepsItsRoomToStartWhenACommitWaitsForIt`; `FillingDisksTest`.

**Cost.** With one disk full and far behind, a partition waits for a slow disk, and is unavailable while another node is down. The heartbeat has a new field, which earlier releases skip: during an upgrade, their leaders can still flood a follower.
