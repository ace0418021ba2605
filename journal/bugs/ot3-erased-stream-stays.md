# OT3: A node that was away kept an erased stream's files

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A stream from before the last raise of the feature level was erased while a node was stopped. That node kept all 40 MB for a day, and no command freed them.

**Cause.** A node keeps such a log unless the metadata marks it as erased. The controller removed the mark as soon as the bucket was empty, which takes seconds.

**Fix.** The marks stay until every node has saved the deletions of streams.

**Test.** `DeletionDuringUpgradeTest.aStreamFromBeforeTheRaiseLeavesANodeThatWasAwayWhenItWasErased`.

**Cost.** While a deletion waits for a node, each erased partition keeps a value in the metadata. A node that was declared dead and returns can still keep such files for one grace.
