# UR6: After `stream restore`, Prometheus's lag counted messages that were read

**Found by** a model that used 0.6.0 as a new operator would.

**How it showed.** A stream was restored after its name had been used again, so its offsets jumped. 7 messages waited, and the shipped rules gave 107.

**Cause.** `keelson_group_skipped_offsets` was worked out from the metadata, which has a recovery's jumps, but not where a restored stream had ended.

**Fix.** If a group is behind such a jump, the scrape asks the stream's leaders, as `keelson group` does.

**Test.** `DeletedStreamRoutesTest.theMetricsGiveTheOffsetsThatARestoredStreamJumpsOver`.

**Cost.** One round of calls in each such scrape. While a partition has no leader it has no lag either.
