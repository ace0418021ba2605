# RE7: A group skips the first messages of a stream that was made again

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A Java consumer went on at the new stream's end.

**Cause.** Every stream began at leader epoch 1, so an old epoch passed for the new stream's.

**Fix.** A deletion stores an epoch above the stream's with the hash of its name. A namesake begins there, so each older epoch ends at offset 0.

**Cost.** Four bytes for each hash, and a longer placement for namesakes.

**Test.** `NamesakeTest.everyLeaderEpochOfADeletedStreamEndsAtTheStartOfItsNamesake`.
