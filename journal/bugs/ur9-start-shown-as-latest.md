# UR9: A queue that starts at `earliest` was shown as `latest`

A model found it, testing 0.6.0 on real processes.

**Seen.** An operator who went by `group describe`, and deleted a group of HTTP workers to drop its backlog, got all finished jobs again.

**Cause.** The view filled in Kafka's default, though an unset start depends on the first worker's protocol.

**Fix.** The API leaves the setting out while it is unset. The command and the console show both meanings. A `null` would have ended 0.6.0's command, and a sentence would break programs that send the settings back.

**Test.** `QueueRoutesTest.aStartThatIsNotSetIsNotShownAsLatest`. **Cost:** none.
