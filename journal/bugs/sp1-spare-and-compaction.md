# SP1: Publishes wait for a spare that fails just after it got its vote

**Found by** a model, by reading.

**How it showed.** In the simulator, a compaction was decided while one voter was behind and the spare had no vote yet. The spare began its swap and died, and the compaction then passed that voter. Its snapshot waited for the spare, so nothing could commit.

**Cause.** Compaction waits while a spare votes, but the spare's vote did not wait for a compaction that was under way. The log's base moves only at the end of a pass, which can take minutes.

**Fix.** A replica notes its commit index whenever a compaction is decided or commits. No change of voters leaves a spare voting unless a majority of whole voters have fsynced that index (`Lineup.needsNoSnapshot`).
This only refuses swaps that the rules of safety allow, so the model, which tries every allowed swap and has no compaction, covers it unchanged.

To hold back the store instead would not stop a pass that has begun.

**Test.** `SpareTest.publishesGoOnWhileTheSpareIsDownAndAVoterIsBehindACompaction`. Its first form proposed a compaction by hand after the spare had voted, which no leader does. It now reaches the wait by faults alone, and fails without the fix.

**Cost.** Such a swap waits until the voter that is behind has caught up to the compaction.
