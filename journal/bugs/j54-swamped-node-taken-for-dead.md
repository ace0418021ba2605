# J54: In a mass start, a swamped node is taken for dead

**Found by** a search of seeds of `MassStartTest`.

**How it showed.** When 150 small machines restarted together, a live node was held dead in 4 runs of 20.

**Cause.** There were four. A new link was given up before its first heartbeat, which is a round trip away. Two calls that crossed and took over 500 ms were both given up. A lost link led to a suspicion after 500 ms, though a new one takes four round trips. And a swamped node suspected the peers that it could not get through to.

**Fix.** The first heartbeat may be a round trip later. Only the higher id gives up a crossing call. A suspicion waits for 32 of the last round trips, up to 8 s. In its first 16 s, a node whose links are mostly slow suspects nobody. The first two alone made it worse, at 13 runs of 20: links then lasted long enough to end the grace for a first contact.

**Cost.** A node that dies behind a round trip of over 16 ms is listed as down later. Elections do not wait for that.

## Round trips of one to two seconds

One run of those 20 still failed, and no link opened over a round trip of a second. A step of a handshake takes two round trips, and was given 2 s.

**Fix.** A step has 4 s. A longer timeout alone would delay the first link after a cut, so after 2 s a second call joins the first, and whichever succeeds ends the other.

The test that showed this bug was wrong. It failed in the first 2 ms, before node 1 had read its metadata, whatever the lag. It now looks from 100 ms on, for 20 s in place of 10, and fails with the old timeout at 550, 700 and 950 ms each way.

**Cost.** A silent address has two calls open at once.

**Left.** Over a round trip of 2 s, a handshake's four take longer than the 8 s for which a first contact is awaited.

**Test.** `SwampedStartTest`. Its `nodeThatStartsBehindARoundTripOfSecondsIsNotTakenForDead` is expected to fail.
