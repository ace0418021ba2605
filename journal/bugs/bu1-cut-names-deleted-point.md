# BU1: A cut names a point that has been deleted

**Found by** a tester, a model, on 0.4.0.

**How it showed.** The leader of an idle partition moved away, and back after the grace. `init --restore` then stopped at a missing point.

**Cause.** It gave cuts its point of an earlier term, which the other leader had deleted.

**Fix.** A leader relies only on points of its own term.

**Cost.** One PUT for each partition that has messages, at each election.

**Test.** `SoundBackupTest.aLeaderThatReturnsAfterTheGraceGivesCutsAPointThatExists`.
