# OP5: An append doubles keyed messages that were retried

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 30 of 40 messages that a device had sent again, in other batches, were stored twice.

**Cause.** A retry was known by its batch's epoch, a number that was counted back, and all its headers. With keys, each of those depends on how the request was cut.

**Fix.** The partition says which producers are devices. Their messages are compared by true number and content.

**Cost.** A SHA-256 of each such message.

**What was left.** [OP5b](op5b-append-doubles-retry-after-growth.md).

**Test.** `PublishAfterLossTest.appendLeavesOutKeyedRetriesThatWereCutIntoOtherBatches`.
