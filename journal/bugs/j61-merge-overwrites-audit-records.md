# J61: After a fast clock, a merge overwrites audit records

**Found by** a tester, a model, by reading. It was then shown in the simulator.

**How it showed.** All clocks were an hour ahead for one command. The controller was then recovered, and both sides made changes. After the merge the log lacked three records, the recovery's own among them. The suspicion had been that the returning side's were dropped.

**Cause.** While ids are ahead of the clock, both sides count on from the last that they shared. `AuditRecorder.restore` put each returning record at its id, over the one that was there.

**Fix.** A returning record whose id is taken is only added at the end.

**Test.** `HistoryTest.aMergeKeepsBothSidesAuditRecordsThoughAFastClockGaveThemTheSameIds`, which fails without the fix.
