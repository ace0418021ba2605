# K1: A recovery or a restore lost a letter, and kept its job given up

The chaos test, which a model wrote, showed it before 0.6.0. Its checker then excused it.

**Cause.** The job's end and its letter are in two partitions. One can go back without the other, and the queue kept only a count of its dead.

**Fix.** From level 8 a queue keeps a *receipt* for each run of dead jobs: the letters' partition and last offset. If that offset lies in a cut of that partition, the jobs are dying again. New letters lie beyond the cut, so this ends.
A queue keeps 4,000 receipts, and 16 once the queues' room is three quarters full, so that they never have a queue refused. The excuse is gone from `QueueCheck`.

| not chosen | why |
|---|---|
| give a job up only once its letter is backed up and on every replica | One dead node would stop all letters, and then the queue. |
| put letters in the backup's consistent cut | It does nothing for a recovery. |
| keep receipts for a time | A survivor can be stale by any time. A count bounds the memory too. |

**Test.** `DeadLettersTest.aLetterThatARecoveryLosesIsWrittenAgain`. **Cost:** some bytes in the log for each run, and up to 1 MB of the room for a queue. A letter that the survivor had, but did not know to be saved, is stored twice.
