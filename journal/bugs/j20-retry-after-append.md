# J20: An append doubles a retry that comes after it

**Found by** a model, by reading.

**How it showed.** A device was away from before a recovery until after the append. It was told of a gap and sent its lost messages again, which the stream then had twice.

**Cause.** An appended batch counted as no producer's.

**Fix.** In part. In a stream of one partition, a device's batches count as its own again if they follow on from what the loss left (`ReturnedNumbers`).

**What is left.** The first version took any batch that had the expected number. The first two rows made it narrower, since a duplicate is better than a loss.

| case | why it is not covered |
|---|---|
| The device has written since the loss. | It may have given the lost numbers to new messages. Its next one, if equal to a returned one, would be dropped as a retry. |
| The stream has several partitions. | An append to one would pass for the device's own write, and [hide a hole](n71-keyed-device-is-not-told.md) in another. |
| A Kafka client, or a device that lost everything | A returned batch lacks its producer's key. To carry it takes a new format, which is not built. |
| A retry during the append | To read the stream's new messages before each chunk was built and undone. A simulated device that resent during an append of 1,600 messages had about 100 of 170 doubled, with that or without: it falls behind the append, and the first row then applies. |
| Over 120 ranges, or a lost ledger | Not tried. |

**Test.** `PublishAfterLossTest.deviceThatRetriesAfterTheAppendIsToldOfDuplicatesAndGoesOn`. `ReturnedMessagesTest.retryThatComesAfterAnAppendIsStoredOnce` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.

## Returned messages that come twice (0.7.0)

**Beyond 120 ranges.** One open transaction between plain messages breaks them into a range each, and a second disk then returned all but the last 120 again.
A line that the ledger has no room for now goes to `OlderCopies`, which keeps only its offsets, at two to four bytes a range. So a value of 16 KiB holds 3,000 to 6,000 ranges.
If a recovery of the returned stream may have lost any of a group's messages, the whole group is forgotten, since twice is better than never. The field is ignorable: 0.6.0 drops it, and is no worse off than before.
`ReturnedMessagesTest.messagesBetweenThoseOfAnOpenTransactionReturnOnceFromTwoDisks` has 400 ranges.

To spill into further values would have no limit of its own, but would let one partition take the metadata's room.

**After a recovery of the controller** there is no fix. In the test, every node that knew of the first return has lost its disk, and the returned stream was deleted. The nodes that are left have the same bytes as if nothing had been returned, where to hold the messages back would lose them.
