# QE13: Abandoned takes ended a node

A model found it, testing 0.6.0 on real processes.

**Seen.** Under 200 takes a second, each for a new group on 500 partitions and abandoned after 10 ms, filled the heap within a minute.

**Cause.** Each poll probed all 500 partitions at once, and went on after its client had gone. At each answer it left and joined all 500 lanes again, which is quadratic. A name's lanes stayed for up to a minute, uncharged.

**Fix.**
- A lane has one probe under way, which polls share. A poll that comes later waits for the next, or `wait=0` could miss a job that was saved before it.
- A poll sends 32 probes at a time, or all once they are overdue, and goes through its lanes when there is news.
- A lane that knows nothing goes with its last poll. Lanes and seats are charged to a room of a thirty-second of the memory. When that is full, idle lanes go, and then takes get 503. A small take of a working group is never refused.
- Openings, which outlive their takes, may have 2,048 calls under way. An abandoned acknowledgment over HTTP sends no further sets.

A budget alone would have let one client keep it full. Answering at the first "no queue" was dropped, since a take with `wait=0` would then not ask every partition.

**Tests.** `QueuesTest.abandonedTakesForNewGroupsLeaveNothingBehind` and `takesBeyondTheirRoomAreRefusedAndThoseOfAWorkingGroupAreNot`. The case made 12,608 takes in 71 s, and the node was never shown as down.
**Cost:** the first take of a wide stream, and an empty one with `wait=0`, need a round trip for each 32 partitions.
