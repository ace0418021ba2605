# J54: In a mass start, a swamped node is taken for dead

**Found by** a search of seeds of `MassStartTest`.

**How it showed.** When 150 small machines restarted together, a live node was held dead in 4 runs of 20.

**Cause.** There were four. A new link was given up before its first heartbeat, which is a round trip away. Two calls that crossed and took over 500 ms were both given up. A lost link led to a suspicion after 500 ms, though a new one takes four round trips. And a swamped node suspected the peers that it could not get through to.

**Fix.** The first heartbeat may be a round trip later. Only the higher id gives up a crossing call. A suspicion waits for 32 of the last round trips, up to 8 s. In its first 16 s, a node whose links are mostly slow suspects nobody. The first two alone made it worse, at 13 runs of 20: links then lasted long enough to end the grace for a first contact.

**Cost.** A node that dies behind a round trip of over 16 ms is listed as down later. Elections do not wait for that.

**Left.** One run of those 20 still fails. No link opens over a round trip of a second. Longer timeouts would delay the relinking after every cut, and were not tried.

**Test.** `SwampedStartTest`. Its `nodeThatStartsBehindALongQueueIsNotTakenForDead` is expected to fail.
