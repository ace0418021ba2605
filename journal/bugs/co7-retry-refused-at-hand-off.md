# CO7: A retry got 503 when its leader's disk froze

**Found by** a tester, a model, on 0.4.0.

**How it showed.** An HTTP retry whose original had left memory waited up to 2 s, and got 503.

**Cause.** At a hand-off the leader refused the retries that it was comparing with its log.

**Fix.** They are sent on like all other waiting publishes. A comparison ends once its publish has been sent on, so only the new leader answers.

**Cost.** Four bytes for each waiting publish.

**Test.** `RetryComparisonTest.retryThatIsComparedOnAFrozenDiskHoldsUpNoOtherPublishAfterTheHandOff`.
