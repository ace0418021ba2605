# J14: A number that is reused with another partition's key goes unnoticed

**Found by** a model, by reading.

**How it showed.** A device used one number for two messages whose keys go to different partitions. Both were stored and acknowledged, and it was not told.

**Cause.** A partition asks only that its own numbers rise.

**Fix.** In part. A node that knows of a later number has the partitions vouch that all before it are saved. If the key's partition still lacks the number, it is refused as reused. A half-stored batch is never vouched for, so its rest is stored.

**What is left.** A node that is new to the device sees no later number if the reused one is 0, or follows on in its own partition. Nor is anything refused in a stream that was recovered or restored, where it may be a lost message.

To ask every partition in the first case was built and undone. It passed the test, but every device that reconnects then asks every partition. With one of them down, two such publishes took 1.05 s in the simulator (`aDeviceWithOneKeyDoesNotWaitForAnotherKeysPartition`), and still had to be stored unchecked.

**Test.** `KeyedPublishTest.aReusedNumberIsRefusedWhateverItsKeyByANodeThatSeesALaterOne`. `aNumberThatIsReusedWithAKeyOfAnotherPartitionIsRefused` is expected to fail.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). A tester, a model, tried to refute the argument there by reading, and could not. A reused number that follows on in its own partition looks there exactly like a new one.
Only all the other partitions together can tell them apart, so a sure answer must wait for any that is down. To ask only those that are up would leave the bug, and cost every reconnection a question to each partition.

**Number 0 is now checked.** A device that has lost its counter begins at 0, and that comes once in a device's life. So number 0 asks every partition whose leader is believed to be running, and is stored if one does not answer.
In the simulator a first message then takes 9 ms with six partitions and 15 ms with 100, where a later one on a new connection takes 3 or 4 ms. The test above passes.

**Still open:** a reused 0 whose original's partition is down, and a reused number that follows on in its own partition (`aReusedNumberIsRefusedThoughItFollowsOnInItsOwnPartition`). These designs were only reasoned:

| design | why not |
|---|---|
| Number 0 waits for every partition | No new device could begin while any partition is down, which `aDeviceWithOneKeyDoesNotWaitForAnotherKeysPartition` forbids. |
| Every connection's first message asks every partition | It is not enough. Behind a load balancer the number may have been used through another node since, and two attempts can both ask before either is stored. |
| A partition is marked when its device first uses another | Devices with one key would be spared, but every message of the others would ask every partition, and the race remains. |
| One partition gives out each device's numbers | This is sure. But every keyed publish takes two commits in a row, and two partitions. |
