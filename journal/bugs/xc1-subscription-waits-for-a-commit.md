# XC1: A subscription to a stream that has grown waits for a commit

**Found by** a tester, a model, on real nodes. No release had it: it came with [the barrier](../growth-barrier.md).

**How it showed.** A stream had grown, and had had keyed messages since. Two of its three disks then froze. A `SUBSCRIBE` got no answer. On 0.6.0, and for a stream that had never grown, it got its `SUBACK` and retained messages at once.

**Cause.** Each node closed each old partition once for itself, though the log had long been closed. That question goes the way of a publish, and is answered once the whole log has committed.

**Fix.** A node first reads the count at which the partition is closed (`Partitions.findClosedAt`), which needs only a confirmed leader. It closes the partition only if that count is too low.

**What is left.** The first closing after a growth is a commit, and must be: the leader's unsaved messages could otherwise be overtaken. Any keyed message over MQTT or HTTP, or any subscription, makes it for all nodes.

**Test.** `MqttDeliveryTest.aSubscriptionNeedsNoCommitInPartitionsThatAreClosedAlready`.

**Cost.** One more round trip before a partition's first closing.

**Test of what is left.** Two disks freeze before the first closing. `MqttDeliveryTest.theFirstSubscriptionAfterAGrowthNeedsNoCommit` is expected to fail.
