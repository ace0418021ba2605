# Two round trips, not three

**The problem.** After a slow disk's hand-off, its producers stayed with it and were forwarded for as long as the fault lasted. A forwarded publish
makes three round trips. On 24 real nodes the median wait on that disk's streams rose by 16 to 41%. Producers were also forwarded after every
failover and hand-back, until they refreshed their metadata, which the Java client does every five minutes.

[An earlier trial](node-first-hand-off.md#what-was-left-forwarding) sent every idempotent producer on with a leader hint during the hand-off. It was no quicker than forwarding over 7 s of fault, and was dropped.

## Who can be moved

| producer | after `NOT_LEADER_OR_FOLLOWER` with a hint | so it is |
|---|---|---|
| Java 3.7 or later, idempotent | retries at the leader at once, since the epoch is higher | moved |
| Java, not idempotent | may have `retries=0`, or reorder its batches | forwarded |
| Java before 3.7; kafkajs | uses a version of Produce that has no hint, and backs off | forwarded |
| librdkafka 2.5 or later | takes the hint, but backs off for `retry.backoff.ms` | forwarded |

The Java client's behaviour was read in the source of 4.4.0 and seen in its log. The last two rows are from what we know of those clients, and were not tried. If they are wrong, those clients only stay forwarded.

## How

`ProducerMover` refuses one batch of a connection that has been forwarded for 2 s, and each node refuses one in 5 ms at most.

- **Only one batch is refused.** The Java client repeats refused batches one at a time, so refusing five would cost five round trips. The batches behind the refused one are forwarded,
  and the leader parks them until the retry has filled the gap. The client then asks for metadata, which moves its other partitions with no error.
- **The rule does not ask why the node forwards.** If only a node with a slow disk moved producers, then after the hand-back they would all be forwarded by the successors instead.
- **A connection gets one hint in 30 s at most.** A client that cannot use the hint, because it has that epoch already, backs off.

The benchmark's producers follow hints as the Java client does, so they now give that client's name.

## Results

The referee's `slow-disk` with `seed=1`, on a virtual machine with 32 cores. The two builds ran one after the other, once each. Forwarding alone is 088dcdc, and both ran without [huge pages](failover.md#why-the-p99-was-high).
Waits are in ms, on the streams that have a replica on the slow disk.

| | forwarding alone | **moving** |
|---|---|---|
| *6 nodes, 17,500 a second, 18 s of fault* | | |
| median: before, during | 5.0, 5.5 | 4.9, 5.4 |
| p99: before, during | 7.3, 9.0 | 7.3, 8.4 |
| p99 of the worst second; the longest wait | 9.4; 15 | 9.9; 20 |
| messages a CPU-second | 3,992 | 4,226 |
| *3 nodes, 60,000 a second from 100 producers with 30 partitions each, 13 s of fault* | | |
| median: before, during | 6.5, 8.1 | 5.8, 6.6 |
| p99: before, during | 10.8, 31.2 | 8.5, 26.5 |
| p99 of a usual second: before, during | 11, 15 | 9, 11 |
| p99 of the worst second; the longest wait | 68; 108 | 58; 95 |
| messages a CPU-second | 9,322 | 11,100 |
| stolen | 1 to 5% | 0 |

No publish failed, and none was lost, repeated or out of order. On loopback a round trip costs little, so most of the median's rise here is the wait for both remaining disks. The gain on a real network has not been measured.
The second comparison flatters moving, since the host was busier during the other run.

**Moving is kept, and it has a price.** Each producer logs a warning for each move. And both runs at 60,000 a second miss 20 ms, each because of one stall of 0.2 s. With moving, that stall began with the first move
and ended long before the last. It held up all 100 producers, and the referee's own sending too. They share one JVM, which probably discarded its compiled code at their first error; a profile shows [the same in a failover](failover.md#what-is-left).
A busy application would pay that once. The run without moving had a stall of the same length and size, with no hint and no known cause.

Parking did not cause the stall: a batch that waits in vain is parked for 200 ms, and the longest wait was 95. We also took 30 Java producers, each with six partitions and no linger, through a hand-off and a hand-back on an overloaded machine.
They got 52 hints, and no other error in the seconds of those moves. All 990,000 messages had the offsets expected.

## When a slow node's producers move

After about a second at five times its peers' latency, and over 20 ms, the node hands off what it leads.
That takes up to a second and a half. It forwards its clients' publishes, which costs them one more round trip. After 2 s of that, any node sends its idempotent Java producers
(3.7 or later) to the leader, 200 a second at most. Each of them logs one `NOT_LEADER_OR_FOLLOWER` and retries at once, so leave `retries` at its default.
Other clients would back off or could lose their order, so they are forwarded until they next refresh their metadata.
