# UD3: The status is healthy before a cut names late uploads

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A lost bucket was filled again, and the status said healthy. For up to 40 s more, a restore gave a stream with transactions no messages.

**Cause.** The controller's leader went by the age of the last cut that it had stored, though the bucket had lost that.

**Fix.** After a loss it looks for its cut. If that is gone, it makes another at once, and reports the backup as behind until then.

That left the same fault in four more forms: a new leader of a partition or of the controller took the bucket to be whole; a cut counted though it was from before a stream's uploads were on; so did a compacted stream's point; and a loss showed only at each leader's next review.

## In 0.6.0

**One rule.** Each part of the backup (a partition's point, the metadata, the cut) tells `Archive` how many of the bucket's losses came before its present leader last *saw* it there. Unless that is all of them, the backup is overdue.
`Archive` compares when it is asked, so a loss shows at once. A new leader has seen nothing. A partition's leader looks up the last point, and the controller's stores a snapshot and a cut of its own. A point or a cut from when uploads were off does not count.
The look for a lost cut, and the special case for a silent bucket, are gone.

**Tried first.** To count the node as overdue for 2 s after any loss, until all leaders had reported. That is a guess at a time, and too short with many replicas.
And at first a partition's writer of points was made at its first review. A new stream that had messages by then counted as unseen, and `BadBucketTest` showed the extra requests. It is now made as the term begins.

**Cost.** Two requests for each change of a partition's leader. The status is degraded until they are answered, and after a change of the controller's leader until it has made a cut. The alerts wait five minutes, so none fires.
With 1,000 partitions on three nodes and a bucket 30 ms away, a slow disk left the status degraded for 5 to 7 s, and so did its recovery. At first it said "60 seconds behind" meanwhile, which was not true. It now says "may be behind". The metric still gives 60 s, so that the alert fires if that lasts.
A change of a stream's settings shows at the next review, up to a second after its answer.

**Shorter.** Three real nodes with 1,000 partitions and a bucket 30 ms away, one run each, on a busy machine. A disk turns slow and recovers, so 339 leaders move twice, and the controller's with them.

| | degraded, as they leave and as they return |
|---|---|
| as above | 6.8 s, and in another run 4.5 and 5.4 s |
| the look goes ahead of the node's uploads | 7.3 s as they returned. That run was disturbed, but this alone gains nothing that could be seen: the moves themselves take seconds. |
| and a leader that was handed its partition relies on the last one for 3 s | 4.1 and 3.5 s, all of it for the controller's new leader, which stores a snapshot and a cut |

A leader whose backup is overdue when its term ends goes on reporting that for 6 s, so a handover hides nothing. An elected leader has nobody to rely on, and is overdue until it has looked.
A node that hands over and stops takes its doubt with it, but the status is then degraded since it is down. `aHandoverLeavesTheStatusAsItWas` has both outcomes.

**Tests.** In `SoundBackupTest`: `aNewBucketIsNotHealthyBeforeItHasACut`, `aStreamWithTransactionsIsNotHealthyBeforeACutHasItsFirstUploads` and `aLostBucketIsNotHealthyAgainJustBecauseItsLeadersHaveChanged` failed before the fix. `aCompactedStreamIsNotHealthyBeforeItsFirstUploads` was written with it.
