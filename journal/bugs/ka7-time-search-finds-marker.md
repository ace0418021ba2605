# KA7: A search by time finds a marker

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Messages had past times. `offsetsForTimes` gave 1, the first marker, where the message was at 8.

**Cause.** A marker has the time of its decision, and was taken for a message.

**Fix.** ListOffsets reads on past markers. A search for the greatest timestamp that meets one becomes a single scan.

**Cost.** A search reads the log from the first marker to the message, and one for the greatest reads all of it. See [TD5](td5-searches-hold-their-turns.md).

**What is left.** `group reset` to a time can stop at a marker, which skips nothing.

**Test.** `TransactionApisTest.aSearchByTimePassesOverMarkers` and `theGreatestTimestampIsOfAMessageAndNotOfAMarker`.
