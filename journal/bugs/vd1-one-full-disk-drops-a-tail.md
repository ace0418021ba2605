# VD1: One full disk took a deleted stream's last messages from all its nodes

**Found by** the author of [hidden streams](../hidden-streams.md), and shown on real nodes by a tester, both models, before 0.6.0.

**How it showed.** The bucket failed, a stream was deleted, and one of three disks filled. Ten seconds later all three replicas were gone. The restore lacked the last messages.

**Cause.** Any shortage of room dropped a hidden stream once the bucket had had its chance, though one full disk refuses no publish.

**Fix.** A stream of which the bucket lacks a part is dropped only from a full disk, and only if a partition has no majority that is up and has room. A lesser shortage passes over it, and the controller goes on asking the bucket.

**Cost.** Until the bucket has the stream, or an operator erases it, that disk can stay full, and a new stream or a drain that needs its room is refused.

**Test.** `HiddenStreamTest.oneFullDiskDoesNotCostWhatTheBucketLacks` and `aNewStreamIsRefusedTheRoomOfOneThatTheBucketLacks`.
