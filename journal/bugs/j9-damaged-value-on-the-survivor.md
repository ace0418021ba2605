# J9: A key has no value after a recovery passes over damage

**Found by** a model, by reading.

**How it showed.** The survivor's value of a key is damaged, and the other replicas had compacted it away for a newer one that the survivor lacks.

**Cause.** The record's bytes, and so its key, are on no disk.

**Fix.** None is possible for that value. The newer one comes back in the returned stream. No node can put it in the damaged one's place, since none can tell which key was damaged.

**Test.** `LastCopyTest.aKeyWhoseDamagedValueWasPassedOverStillHasAValue` is expected to fail.
