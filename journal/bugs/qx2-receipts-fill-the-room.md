# QX2: Receipts for dead letters made the status ask for memory

A model found it on real processes, testing the fix of K1. No release had it.

**Seen.** With 36,000 jobs dead and all their letters saved, the status said that 67% of the room for queues was in use, and went on saying so.

**Cause.** Receipts stay until the room is three quarters full, and the status warns from 60%. From half on, jobs that wait for their letters also used up locks again (K19).

**Fix.** Receipts give way to everything else, so they no longer count towards how full the room is.

**Test.** `DeadLettersTest.receiptsDoNotCountAsAFullerRoom`. **Cost:** none.
