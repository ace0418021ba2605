# RO1: A lost message that is sent again follows later ones of its key

**Found by** `bin/chaos`, after a restore.

**How it showed.** The bucket had later messages of a key's new partition than of its old one. The stream grew once more, and the lost ones were then sent again. They went to the newest partition, which readers take last.

**Cause.** `Survey.placeAfterLoss` chose the newest home that had not passed the number.

**Fix.** It chooses the newest that is older than every home that has passed it. A partition loses only the end of its log, so a home that has passed a number and lacks it never had it, and the original lay in an older one. If no such home is open, the message is still stored: to refuse it would lose it.
`bin/chaos` no longer excuses this.

**Cost.** None.

**Test.** `KeyedPublishTest.aLostMessageThatIsSentAgainPrecedesTheLaterOnesOfItsMovedKey`.

**Test of what is left.** The device goes back as told, but one resend is delayed until a later message is stored in its partition, and the stream has grown. `KeyedPublishTest.aLostMessageThatIsSentAgainPrecedesALaterOneInItsOwnPartition` is expected to fail.
