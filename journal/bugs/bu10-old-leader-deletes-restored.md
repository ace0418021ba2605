# BU10: An old leader deletes what was brought back

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A leader was paused while it collected. Its successor brought 100 messages back, and then their object went.

**Cause.** The collector assumed that the start never goes back.

**Fix.** From level 6, the log commits a `Floor` before objects below it are deleted, and the start never goes below that.

**Cost.** A new command, once in each period of grace.

**Test.** `SoundBackupTest.nothingIsBroughtBackThatALateDeletionWillTake`.
