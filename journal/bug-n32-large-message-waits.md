# N32: A large message waits over 2 s for a healthy majority (open)

**Found by** a search of seeds: 9204230 at da15868e, one of 10,000.

**How it showed.** Nothing large was saved through one node for 2.25 s, though two healthy replicas were a majority. Three of the seven nodes were paused, and many links were cut or dropped large packets.

**Cause.** Not traced.

**Fix.** Not yet tried.

**Test.** `SeededRunTest.largeMessagesFindTheirWayRoundLinksThatDropThem` replays the seed, and is expected to fail. Almost any change deals a seed anew, so if it passes, that alone does not show a fix.

**Cost.** None so far.
