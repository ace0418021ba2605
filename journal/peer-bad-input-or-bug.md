# Bad input, or a bug

An audit, reading the code, found two places where a node hid that something was wrong. A peer's channel
caught every `RuntimeException`, so a broken invariant of the store closed one link and the node carried on.
And a follower silently ignored a leader that differed on a committed entry.

## Telling the two apart

| option | verdict |
|---|---|
| Each decoder throws a public exception type | Not built. Most bad input shows as a buffer's own exception, so each decoder would need a catch, and nothing would keep a handler from throwing the type after a change. |
| Each handler is registered with its decoder, and `peer` alone turns a decoder's failure into a private type | Chosen. A handler cannot throw the type, and cannot be registered without a decoder. |

Nothing checks that a decoder changes no state; that is left to review. The Raft path gains one small record
for each message, a second walk over a frame's message headers, and two reads of each entry's header. That
cost was not measured. A snapshot is decoded twice.

Entries' payloads used to be parsed after the append, so a short one was in the log before it threw. They are
now read first. What is inside a record batch is still not: the controller and the coordinators trust the
batches in their own streams.

The Kafka and HTTP servers had the same fault, apart from Kafka's publish. To stop at every exception in them
would let any slip in a route's checks become a way to stop a node from outside. So the core's entry points
stop the node themselves, whoever catches the exception afterwards. A callback that runs inside such a call is
covered too. It already was whenever it ran later, as after a read from disk.

## A deposed leader, or divergence

A restarted follower can meet a leader that was deposed long ago, so a conflict alone proves nothing. It is
proof if that leader has committed at or past the index, or if the follower has committed anything since it
started. Neither holds if the follower has just restarted and the leader cannot commit without it, so 30 s of
repeated conflicts count as well. That figure is a guess: a leader that commits nothing abdicates after 2 s.

The follower does not stop its node. It may hold the only right copy, and its other partitions are sound.
