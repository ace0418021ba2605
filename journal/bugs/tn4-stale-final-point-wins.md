# TN4: `stream restore` takes the final point of an earlier deletion

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A node of 0.4.0 restored a young stream as empty. After a second deletion, the restore had the first life's messages, and none of the second's.

**Cause.** Final points were ordered by index alone, and only a seed marked where a new life began. A restore with no seed begins its indexes again.

**Fix.** They are ordered by term first. And no point counts that is from before the last restore, with a seed or without.

**Test.** `DeletedStreamTest.aFinalPointThatAnEarlierRestoreMissedHidesNoLaterMessages`.
