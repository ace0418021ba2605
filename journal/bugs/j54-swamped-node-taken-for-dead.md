# J54: In a mass start, a swamped node is taken for dead

**Found by** a search of seeds of `MassStartTest`.

**How it showed.** When 150 small machines restarted together, a live node was held dead in 4 runs of 20.

**Cause.** There were four. A new link was given up before its first heartbeat, which is a round trip away. Two calls that crossed and took over 500 ms were both given up. A lost link led to a suspicion after 500 ms, though a new one takes four round trips. And a swamped node suspected the peers that it could not get through to.

**Fix.** The first heartbeat may be a round trip later. Only the higher id gives up a crossing call. A suspicion waits for 32 of the last round trips, up to 8 s. In its first 16 s, a node whose links are mostly slow suspects nobody. The first two alone made it worse, at 13 runs of 20: links then lasted long enough to end the grace for a first contact.

**Cost.** A node that dies behind a round trip of over 16 ms is listed as down later. Elections do not wait for that.

## Round trips of one to two seconds

One run of those 20 still failed, and no link opened over a round trip of a second. A step of a handshake takes two round trips, and was given 2 s.

**Fix.** Once a node's greeting has been heard, a step has 4 s. Links now open over round trips of up to 2 s.

| tried first | result |
|---|---|
| 4 s for every call | No node was taken for dead at 700 ms each way. But two nodes that start on either side of a cut could link 2 s later. |
| the same, and a second call after 2 s | None at 950 ms either. But in `MassStartTest` the first seed had 534 to 608 connections, where it has 510 to 533 and may have 600. |

The test that showed this bug was wrong. It failed in the first 2 ms, before node 1 had read its metadata, whatever the lag. It now looks from 100 ms on.

**Left.** The first call is still lost, and the second ends about when the 8 s for a first contact do. At 700 ms each way the node is taken for dead until its link opens in 4 seeds of 7. No link opens over a round trip of 2 s.

**Test.** `SwampedStartTest.nodeThatStartsBehindALongQueueIsLinkedAndStaysUp`. `nodeThatStartsBehindALongQueueIsNotTakenForDead`, now at 950 ms, is expected to fail.
