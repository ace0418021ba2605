# TU6: A revocation was called done though the backup lacked it

**Found by** a model, testing the fix of J27.

**How it showed.** The bucket failed, a deletion of a user got 204, and that user signed in to the restored cluster. It took a node that was started without `--archive`, or any node of 0.4.0 in the cluster.

**Cause.** A node with no archive answered as if its cluster had none. TH3's fix left the wait out during an upgrade.

**Fix.** Such a node now answers as one whose bucket has long been failing: a revocation is pending, an append keeps its returned stream, and a restored partition's open transaction waits for another leader. During an upgrade the wait is 23 s and not 8.

**Test.** `SoundBackupTest.aNodeThatLacksTheArchiveDoesNotCallAChangeToTheAccountsBackedUp`, and the one after it
