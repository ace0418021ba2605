# QE1: Renewals of jobs that were never given filled the heap

A model found it, testing 0.6.0 on real processes.

**Seen.** About 100 requests, each renewing 30,000 offsets that the session did not hold, stalled a node.

**Cause.** The session noted each renewal as a held range before the leader had judged it, and ranges were not charged.

**Fix.** A renewal extends only ranges that the session was sent, and only if the leader has not refused it. Ranges are charged to the sessions' room.

**Test.** `ShareApisTest.aSessionKeepsNoNoteOfRenewalsOfJobsThatItWasNeverGiven`. **Cost:** none seen.
