# N74: A catch-up takes its own queue for a long round trip

**Found by** other seeds of `CatchUpTest.forwardedPublishesWaitLittleWhenTheLinkNarrowsUnderACatchUp`, which allows 35 ms on a link of 10 MB/s.

**Cause.** There were two. `CatchUpFlow` took the round trip at its narrowest window for the link's own, so it learnt 16 ms for 0.3, and widened the window to suit.
And chunks end with whole entries, so two of them left a little room, which let in a third: 176 KiB in a window of 128.

**Fix.** When the narrowest window meets a delay, the flow lets the link run empty, and times one call with nothing ahead of it. A chunk needs room for half of itself.

All figures are from the simulator. The last column is a catch-up of 80 MB on a node that is 20 ms away, with one shard and with eight. At 0 and 1 ms it took 0.90 to 0.94 s in each case.

| | seeds that fail | the worst wait | far catch-up |
|---|---|---|---|
| before | 7 of 30 | 110 ms | 4.0, 3.7 s |
| timing the empty link | 3 of 75 | 38 ms | not run |
| room for half a chunk | 1 of 30 | 37 ms | 4.4, 4.8 s |
| **both** | 0 of 75 | 24 ms | 4.5, 4.4 s |

**What failed.** To send chunks straight behind the timed call, and to stop emptying at the next review, left 6 seeds of 40 failing.

**Cost.** A window opens more slowly on a long link, as the table shows. A narrow link idles for a round trip at each review.

**Test.** `CatchUpTest.aCatchUpDoesNotTakeItsOwnQueueForALongRoundTrip`.
