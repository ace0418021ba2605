# KC2: Kafka's tool plans four replicas beside a spare

**Found by** a model that tested 0.6.0.

**How it showed.** `kafka-reassign-partitions --generate` beside a dead node proposed four replicas for each partition, and pinned them.

**Cause.** Metadata listed the spare as a fourth replica, and the tool takes the list's length for the factor.

**Fix.** A spare is listed in the place of the replica whose vote it has, or of the one that it is wanted for once that is behind. The leader is always listed. A leader announces a swap as it begins, so the spare is listed before it carries a commit.

That first hid a wiped replica from `--under-replicated-partitions`, as the script of W7 showed: the list had three, all in sync. So a spare is out of sync for as long as [the status is degraded](sr4-healthy-with-an-empty-disk.md) for it.

**Test.** `UnconfirmedAnswersTest.spareIsListedInThePlaceOfTheReplicaWhoseVoteItHas` and `spareIsListedBeforeItVotes`.

**Cost.** Kafka's tools no longer show the replica that a spare has replaced.
