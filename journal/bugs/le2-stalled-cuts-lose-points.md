# LE2: Stalled cuts lose their points

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With one partition down for two periods of grace, another stream was restored as empty, or stopped the restore.

**Cause.** Leaders deleted old points and objects without regard to the last cut.

**Fix.** Before it deletes, a leader looks up the point from which a restore would start, and keeps all that this needs.

**Cost.** The bucket grows while there are no cuts.

**Test.** `SoundBackupTest.theLastCutKeepsItsPointsWhileNoOtherIsMade`.
