# US6: A lag leaves out partitions, and counts skipped offsets

**Found by** a model that tried 0.5.0 as a user. With 19,990 messages unread the lag was 6,657. After a restore, 550,001 showed as 9.6 billion.

**Cause.** The lag was the end less the committed offset, in the partitions that had one.

**Fix.** All partitions of the group's streams are shown. A leader reports the jumps of its offsets, and neither those nor expired offsets count.

Where a partition has messages and no commit, no number is right: a consumer with `earliest` will read them all, and one with `latest` none. So `lag` is unknown, and `lagAtMost` counts them all.
To leave only the unknown would have silenced the alert for such groups, so it goes by the bound.

Prometheus cannot join many groups to many jumps. So the coordinator exports what each group has yet to skip, from the metadata.

**Test.** `LagTest`, `GroupRoutesTest`, `PositionTest.lagCountsMessagesAndNotTheOffsetsThatRecoveriesSkipped`, `rules-test.yml`.

**After a recovery (0.7.0).** The metadata has only how far the survivor knew its log to be saved, so Prometheus missed the messages that were kept beyond that. The coordinator now asks the leaders of a recovered stream for their jumps, as it did for a restored one (`PositionTest.theMetricsLagHasWhatOnlyTheSurvivorKept`).
That costs one query at each scrape, while some group has yet to pass the recovery. If no leader answers, the metadata still stands in.

**Left.** Transaction markers, and offsets that compaction has emptied, count as messages.
