# KA7: A search by time finds a marker

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Messages had past times. `offsetsForTimes` gave 1, the first marker, where the message was at 8.

**Cause.** A marker has the time of its decision, and was taken for a message.

**Fix.** ListOffsets reads on past markers.

**Cost.** Such a search reads the log from the first marker to the message.

**What is left.** The search for the greatest timestamp can still give a marker. `group reset` to a time can stop at one, which skips nothing.

**Test.** `TransactionApisTest.aSearchByTimePassesOverMarkers`.
