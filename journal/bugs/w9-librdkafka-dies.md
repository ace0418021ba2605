# W9: librdkafka producers die of a gap that is not one

[No producer begins anywhere](../producers-in-the-log.md) any more, and only the count of 32 remains. [No node can do without it](#why-a-count-must-remain).

**Found by** the outside audit.

**How it showed.** Stock producers stopped with a fatal error: 7 of 24 after one node froze, and any that was forgotten twice, or was busy
while its stream was made again.

**Cause.** A client that is not Java's was told of a gap at once, unless something had ever failed on its connection. But the missing batch may be on
another connection, and a batch that a sick node turned away did not count as a failure. After any failure the client never again got
`UNKNOWN_PRODUCER_ID`. And librdkafka survives even that error only for a batch that it has not retried.

**Fix.** Every client is told of a gap only when it has gone back to the batch, and a batch that is turned away counts in judging that.
If the partition then does not know the producer, it takes the batch as the producer's first, as Kafka does. A partition keeps how many
numbers before the next it has saved, so it calls no lower number a duplicate.

That is not done for a client that gives no name, below feature level 3, or for a batch over 12 hours old if the partition has ever forgotten
a producer, since that could be a retry. Those get `UNKNOWN_PRODUCER_ID`, unless the last answer for that partition was an error.
The leader judges that. When a forwarding node guessed, 5 of 6 producers with old timestamps died while their stream was made again eight times.

**Test.** `SequenceErrorsTest`, and `ForgottenProducerTest` for the partition's part.

**Cost.** A real gap, and an unknown producer, take one more retry: about 0.3 s. See below for librdkafka, which takes more.

## A relative: one resend proves nothing during a split

**How it showed.** Once, with five nodes split three against two, a stock librdkafka producer was told of a gap and raised its epoch. No duplicate
followed, but a new epoch renumbers batches whose outcome is unknown.

**Cause.** The fix above trusted a client to resend from its oldest batch. This one kept changing between a node on each side. Twice within a second,
a batch was refused on the smaller side, and 0.2 s later, which is how long a leader waits for a missing batch, the next one failed on the larger.
That node saw only the later batch, twice, and took the gap for real.

The same race could save a new producer's second batch as its first. librdkafka takes that answer for the answer to the first batch too, which is then lost.

**Fix.** No count of resends is a proof, since a node cannot see what the client has sent to another. So for a client that gives a name other than the Java client's,
the node asks how the earlier batch can be missing for good. There are three ways.

- The client gave it up. librdkafka then raises its epoch by itself, unless the batch ran out of retries. A client resends its oldest batch first and has at most ten outstanding,
  so it is told of the gap at the tenth different batch behind it.
- The program withdrew it (`purge`). That raises no epoch, and the next batch comes back without end, so the client is told of the gap after 32 resends, about 10 s.
  A tester of this fix found that: with only the other two ways, such a producer stood still until its messages timed out.
- The partition lost it: by a recovery since the producer last wrote, by forgetting producers, or because an earlier stream had the name. Only then do eight resends of one batch
  count, and the client is told of the gap or, if it is unknown, begins there. The metadata keeps a mark for each of 1,024 hashes of deleted streams' names.
  Every name counts as used once the controller has been recovered, or a stream was deleted below feature level 4.

A connection's table of gaps was also emptied when it was full and idle for 10 s, so a client that retried more slowly was never counted. That time now doubles whenever it runs out.

**Test.** `SequenceErrorsTest`, from `otherClientsTooMayHaveSentTheMissingBatchThroughAnotherNode` on; `ForgottenProducerTest.secondBatchDoesNotBeginAProducerThatThePartitionCannotHaveLost` and the test after it;
and `DeletionTest.nameOfADeletedStreamIsKnownToHaveBeenUsed`. The race has not been forced on the real client.

**Cost.** An unknown producer begins after eight resends, about 2.5 s, where it took one. A client that runs out of retries fails nine more batches before it hears of the gap,
as does one with fewer than eight retries whose stream was made again. A producer that comes from another cluster with its sequence numbers waits until its messages time out.

**What remains.** Where the partition can have lost batches, two cases look the same to it. In one, batch 0 was saved in the stream that was deleted, and the client sends batch 1 again and again.
In the other, batch 0 goes to the far side of a split each time. Any answer but "try again" either fails the batch or kills the first client, or makes the second skip or renumber batch 0.
And "try again" for ever stops the first. So the count decides there, and a race that repeats nine times beats it (`norDoesItInAStreamThatWasMadeAgain`, expected to fail).
A withdrawal and a race that repeats 33 times also look the same (`raceThatNeverEndsIsNotTakenForAWithdrawal`, likewise).

These ways round it were looked at again.

| way | outcome |
|---|---|
| Begin no producer anywhere, and fail its batch with an error after which librdkafka raises its epoch | Built, and run with the real client. Nothing is lost, but with no fault at all each producer fails a message whenever its stream is made again, which is much of the bug that this page began with. In the race it renumbers batch 0, which can then be stored twice. It was not kept. |
| Write into the producer's ID when it was given out | That says nothing of a producer that is older than the deletion or the recovery, so the two cases remain. And the ID's 63 random bits keep producers apart: with 40, two of a partition's 200,000 would share an ID once in 50 times, and one's messages would be taken for duplicates. |
| Keep the producers of a deleted stream | A recovery or a full table has lost them by definition. |

A node that forwards to a leader of 88ad6d97 or earlier is not told that a recovery made the gap. Its client then hears of the gap after 32 resends, and not 8: that is what `batchBehindOneThatWasWithdrawnIsToldOfTheGapInTheEnd` shows. It takes 10 s, and loses nothing.

## Why a count must remain

Take two worlds, with the same network. In each, batch 4 reaches the leader again and again, and batch 3 never has.

1. The program withdrew batch 3 with `purge`. librdkafka keeps its epoch, and resends batch 4 until it gets an answer other than "try again". With `message.timeout.ms=0` that is for ever.
2. The client resends batch 3 too, each time on a connection that leads nowhere: to a node beyond a split, to a paused one, or into a network that holds it back.

A Produce request says nothing of the client's other batches, and the nodes that the leader can reach have not seen batch 3 in either world. So for any number of resends, all that they have received is the same in both, and so is their answer.

| answer | in the first world | in the second |
|---|---|---|
| "try again", for ever | a producer that has done nothing wrong never publishes again | right |
| store batch 4 | right | librdkafka takes the answer for that of batch 3 too, which is **lost in silence** |
| fail batch 4, after some count | one batch fails, with an error, and the producer goes on | the same, if the race outlasts the count |

Only the last neither stops a producer nor loses a message, and every count has a race that outlasts it. The answer itself is true in both worlds: this attempt stored nothing, and the batch before it is missing. The program is told that the message failed.
The second copy is then the client's doing. After any failure librdkafka sends its unanswered batches again under new numbers, which is [N49](n49-librdkafka-renumbers.md), and no node can tell those from new messages.
With its default timeout it does the same after five minutes of "try again", with no word from a node.

`SequenceErrorsTest` plays both worlds: `batchBehindOneThatWasWithdrawnIsToldOfTheGapInTheEnd` and `raceThatNeverEndsIsNotTakenForAWithdrawal`. No node can pass both.

**Checked again** by another model, by reading. The argument holds, unless a producer that has withdrawn a batch may be stopped for good.

**Tried in code.** With no limit on the resends, `raceThatNeverEndsIsNotTakenForAWithdrawal` passed. `batchBehindOneThatWasWithdrawnIsToldOfTheGapInTheEnd` and `clientThatKeepsGivingUpItsBatchesIsToldOfTheGap` failed, as the table says.
