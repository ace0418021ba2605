# QX1: On slow disks, a job died that no worker had been given

A model found it on real processes, testing the fix of PB4. No release had it.

**Seen.** Locks lasted 1 s, and all disks took 1.3 s a sync. One waiting take came back empty, and the job was dead.

**Cause.** A lock ran from its decision, and so ended while it was being saved, which used up a delivery. PB4's fix kept the job from the worker and gave it back, too late to undo that.

**Fix.** A lock cannot run out while it is being saved. If that took half its time or more, it runs from then on.

**Test.** `QueueWaitsTest.locksThatTakeLongerToSaveThanTheyLastUseUpNoDelivery`. **Cost:** while a commit takes longer than a lock lasts, jobs wait.
