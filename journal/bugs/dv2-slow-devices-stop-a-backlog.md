# DV2: Slow devices stop another device's backlog

**Found by** a model, testing 0.6.0.

**How it showed.** Beside 200 devices that took a command a second, a fast one got none of its 500 in a minute.

**Cause.** Each tick emptied a slow client's inbox, and its next acknowledgment had up to 256 KB read again. The feed's two spare reads went to the hindmost and the nearest cohort, where the slow ones kept coming back.

**Fix.** Once an eighth of the inboxes' memory is in use, an inbox holds only about what its client took in the last half second. A client that has acknowledged or read within five seconds keeps its inbox until a quarter is in use. Every other read of the third lane goes round all cohorts.

**Cost.** While memory is short, a client that has been idle gets a burst in a few reads, and not in one.

**What would not do.** To bound an inbox by the Receive Maximum leaves QoS 0 unbounded, and slows a fast client with a small window. Fair turns alone give the fast client a two-hundredth of reads that are nearly all wasted. To keep every inbox while memory is free was tried, and sent a stuck client messages that retention had deleted.

**Test.** `MqttSlowClientsTest.slowDevicesHoldUpNoBacklogBetweenTheirOwn`.
