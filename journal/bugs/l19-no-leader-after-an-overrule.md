# L19's rest: After `--overrule` a stream has no leader, and the status does not say to recover

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A returned stream had no leader after an overrule, and the status said only that. A second `keelson recover` brought it back.

**Cause.** The replicas themselves tell the status that their majority is lost, but only if their logs have an entry: an empty newcomer knows only the partition's first voters, and would raise false alarms.
A merge can renew all the slots of a stream that the other history made, and then every log is empty. That came 3 times in 100 seeds of `RandomRivalsTest`. One run of the real script did not show it.

**Fix.** If partitions have no leader while every node is up and nothing else explains it, the status says to run `keelson recover` if that lasts. A plan gives nothing up, and says why it leaves a partition alone.
The second recovery is still the operator's: it may give up messages.

**Test.** `StatusTest.aPartitionWhoseLogsAreAllEmptyIsSaidToNeedARecovery`.

**Cost.** The advice also shows during an ordinary election.
