# N52: A backup deletes by a retention that a recovery has brought back

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A recovery of the controller undid a longer retention. The main cluster paused the old one, but MirrorMaker gave it to the backup, which deleted all 200 of its messages. It had the only copy of 100.

**Cause.** DescribeConfigs gave the stored settings, and not those by which the replicas went.

**Fix.** One function says which settings are in force, for the replicas and for DescribeConfigs. A paused limit is shown as none, and a paused compaction as never due.

**Test.** `PausedSettingsTest`.

**Cost.** During a pause, `kafka-configs` does not show the values that are to be checked: `keelson stream describe` does. A tool that writes back what it has read lifts those limits for good. The backup's disks fill too.
