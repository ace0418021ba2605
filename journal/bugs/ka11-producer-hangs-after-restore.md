# KA11: After a restore, a transactional producer is not refused

**Found by** a model, by reading, and shown in the simulator.

**How it showed.** Its batches got a retriable error without end.

**Cause.** A restore leaves `__transaction_state` out, and a batch did not make the node create it. Java's producer looks for no coordinator before a batch.

**Fix.** A batch does, and its retry gets `INVALID_PRODUCER_ID_MAPPING`.

**Test.** `TransactionsTest.aProducerFromBeforeARestoreIsRefusedThoughNobodyHasLookedForACoordinator`.
