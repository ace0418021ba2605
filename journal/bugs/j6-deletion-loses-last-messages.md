# J6: A deleted stream comes back without its last messages

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** `stream restore` brought back 100 of 200 saved messages.

**Cause.** Replicas deleted their logs at once, up to a minute ahead of the bucket.

**Fix.** A replica of a deleted stream is fenced, and uploads what the bucket lacks, with a *final point*, before its log goes. The deletion's answer does not wait for that, and `stream restore` does.

**Cost.** A few requests for each replica. Its files go a second or two later, or 90 s if the bucket fails.

**What is left.** Nothing is uploaded from a full disk, or by a node that restarts meanwhile. A restored cluster cannot bring back a stream that the old one had deleted.

**Test.** `DeletedStreamTest.itHasAllThatWasSavedSinceItsLastPoint`.
