# J6: A deleted stream comes back without its last messages

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** `stream restore` brought back 100 of 200 saved messages.

**Cause.** Replicas deleted their logs at once, up to a minute ahead of the bucket.

**Fix.** A replica of a deleted stream is fenced, and uploads what the bucket lacks, with a *final point*, before its log goes. The deletion's answer does not wait for that, and `stream restore` does.

**Cost.** A few requests for each replica. Its files go a second or two later, or 90 s if the bucket fails.

**What is left.** Nothing is uploaded from a full disk, or by a node that restarts meanwhile. A restored cluster cannot bring back a stream that the old one had deleted.

**Test.** `DeletedStreamTest.itHasAllThatWasSavedSinceItsLastPoint`.

## An undone retention stopped at a gap

**How it showed.** One message expired before its upload, and none of the 50 before it could be brought back. Deleting a busy stream's records by hand nearly always left such a gap.

**Cause.** The next object began at the partition's start, and the start can go back only over objects that follow each other.

**Fix, in 0.7.0.** While the bucket has anything restorable, the next object begins where the last one ends, with the empty batches of compaction in place of the deleted messages. If nothing follows, the order to undo has such an object uploaded first. There is no new format.

| option | why not |
|---|---|
| Leave the gap, and have readers skip it | The check of the bucket could not tell it from a lost object. |
| Upload what the log still has of the deleted messages | Records that were deleted by hand would reach the bucket after their deletion. |
| Return the older objects in a returned stream | It copies the whole history, to keep it at other offsets. |

**Cost.** 73 bytes for a gap. A transaction whose marker lay in it can count as aborted, as after a restore. A replica that has yet to drop the deleted messages serves them until it does.
A gap that 0.6.0 has left still ends the undoing.

**Test.** `RestoreTest.undoingAnExpiryBringsBackWhatLiesBeforeAGapToo`, `undoingAnExpiryPassesOverMessagesThatTheBucketNeverGot` and `recordsThatWereDeletedByHandComeBackThoughTheLastWereNotUploaded`.
