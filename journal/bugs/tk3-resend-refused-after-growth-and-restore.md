# TK3: After a restore, lost messages whose keys had moved cannot be sent again

**Found by** a tester, a model, on 0.4.0 and later.

**How it showed.** A stream grew from two partitions to three, and the backup had only the new one's messages. Of 48 lost messages, the 12 whose keys had moved got 409 `sequence-used`.

**Cause.** `Survey.place` sends such a message to its present partition, which has higher numbers, and `SpreadComparison` does not find it there.

**Fix.** After a loss, a message is sought in each of its homes that has passed its number. If none has it, and [the counts](n71-keyed-device-is-not-told.md) prove a hole, it is stored in the latest home that has not passed it. That is where it was before.

**Cost.** In such a stream, a numbered request keeps its body until it is answered, if there is room.

**Test.** `PublishAfterLossTest.lostMessageWhoseKeyHasMovedCanBeSentAgainThoughALaterOneWasKept` and `deviceThatGoesOnIsToldOfItsHolesAndFillsEachOnce`.
