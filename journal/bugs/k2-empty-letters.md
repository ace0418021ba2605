# K2: A letter lacked its job's copy, and did not say so

It was a stated limit in part. A model, testing 0.6.0, found that compaction and jobs near 8 MiB caused it too.

**Cause.** Whatever could not be copied was left out in silence, even if an operator could have mended it. A job that could not be read held up all later letters.

**Fix.** A job that exceeds the stream's `max.message.bytes`, or cannot be read now, is postponed. The status says why, and the other letters go on.
A job that is gone, or can never fit or be unpacked, gets its letter at once. That has the header `__dlq.errors.copy.omitted`, and counts in `keelson_queue_letters_without_copies_total`.

**Tests.** `DeadLettersTest.manyLettersGoInSeveralBatchesAndOneThatIsTooLongWaitsAlone` and `aJobThatRetentionHasDeletedStillGetsItsLetter`. **Cost:** a postponed job keeps one of its queue's locks, and is read again from time to time.
