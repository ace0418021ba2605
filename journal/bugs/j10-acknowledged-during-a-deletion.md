# J10: A cut-off node acknowledges messages of a stream that is being deleted

**Found by** a model, by reading.

**How it showed.** The deletion is pending, or was ended by a false `node dead`. The cut-off replicas acknowledge messages, and delete them when they hear of it.

**Cause.** Publishing does not need the controller.

**Fix.** None is possible. The controller is down, or it has deleted the stream beyond a cut. The replicas see the same, and must serve in the first case. A lease would stop every write while the controller is down. A pending deletion is not done, so those messages come before it.

**Test.** `DeletionTest.cutOffNodeAcknowledgesNothingOnceItsStreamsDeletionIsPending` is expected to fail.
