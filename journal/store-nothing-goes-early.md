# Three ways to lose or deny data, closed

Each was found by reading, and shown by a test that failed before the fix.

**Damage led to deletion.** With both checkpoints unreadable, a start deleted every segment. Looking for
the like found more: the write-ahead log beyond a damaged frame, segments newer than the checkpoint (which
repeat that log, and were deleted before it was read), and the segments after a cut. All are now set aside.
The old log can only be renamed after the new checkpoint counts, and a crash in between would leave a
healthy-looking folder whose old log the next start deletes; hence the marker file. `SetAsideTest` cuts
the start short at every call to the disk. The price is one more pass over the log at each start.

**Stale metadata said "no such topic".** `StaleMetadataTest` got a 404 for a stream whose creation had been
acknowledged. A node now registers with the controller at every start, and denies nothing until that is
answered. A deleted topic cannot be told from a living one without the controller, and living ones must work
without it. So the doors wait 5 s, and then serve. Offsets wait without limit, because a deleted topic's
offset would skip the start of its namesake. Acknowledging a deletion only when the replicas have saved it
would close the rest; it was only reasoned about, and would make a deletion wait for slow or dead disks.

**A clock jump expired data.** A jump of a year removed a group's offset, and one of an hour removed segments
kept for a minute. Two options were only reasoned about. Discounting jumps against the monotonic clock fails
across a restart, where a jump looks like downtime. Demanding the whole age within one process never expires
anything on nodes that restart weekly. `ServiceClock` adds up monotonic time instead, so it errs only late.
