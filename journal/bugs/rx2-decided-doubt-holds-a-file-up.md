# RX2: After the operator's decision, a disk without the marker never returns its messages

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A transaction was in doubt, and the operator committed it. A disk came back with one of its messages, a plain message and no marker. Neither was returned, and the status kept saying "A transaction has yet to end".

**Cause.** A file waited until the coordinator no longer knew the transaction. But the coordinator keeps an operator's decision for partitions that come late, and each question made it write the marker again, and keep the decision for longer.

**Fix.** The coordinator's answer already told a decided transaction from an open one. For a decided one the node now looks for the marker in the partition, and waits only if that has yet to come.

If that marker aborts, the batches stay out of the ledger. The operator may have been wrong, and a later disk with the commit must still be able to return them.

**Test.** In `TransactionsTest`, `aDiskWithoutTheMarkerReturnsItsMessagesOnceTheOperatorHasDecided` and `aDiskWithTheCommitReturnsWhatAnEarlierDiskTookForAborted`.

**Cost.** Each batch that stays out may take one of the ledger's ranges (J20). No format changes.
