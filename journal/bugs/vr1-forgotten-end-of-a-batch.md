# VR1 and VR2: A keyed device that one partition has forgotten cannot get on

**Found by** a tester, a model, on real processes. Two constants were changed in those, so that a day took 10 s and a node had room for 2,400 producers. VR1 is in 0.5.0 too.

**How it showed.** A device's last batch went to several partitions, and was acknowledged. Its last message expired or was compacted away, and a day later that partition dropped the device.
Every new message then got 503, "an earlier batch may be saved only in part", for as long as another partition kept its part.

**Cause.** A batch is known to be whole only by its last piece. Without that, the highest number left is that of a piece which was sent side by side with others, and the rest was waited for.

**Fix.** If any partition may have forgotten the device, the rest may never come. The device is told of a gap, at the lowest next number of the partitions, as after a loss. That calls nothing saved that is not.

**Cost.** Where a partition may have forgotten it, a device that sends on before its batch has a 200 gets that gap in place of a 503.

**Test.** `KeyedPublishTest.aDeviceGetsOnThoughThePartitionWithTheEndOfItsLastBatchHasForgottenIt`.

## VR2

It came with [TL1's refusal after a loss](../numbers-in-doubt.md). A device that is sent back to 0, and has only new messages, gets `sequence-used` with the very next number each time, since that one may belong to a lost message of another partition.
So it needs as many requests as it has ever sent messages, unless one meets a partition that can compare it. Nothing is lost or stored twice. A larger `next` would send a device that does resend past lost messages that can still be stored.

**Fix.** The device skips only numbers that cannot be stored, in two ways. Each has a test that needs it.

| rule | requests in its test |
|---|---|
| `next` is at least the lowest next number of the partitions that cannot have forgotten the device. Every lower number is saved or would be refused. This passes what has expired everywhere. | 62 before, under 10 now |
| If another partition has a message with the number (`HAS_NUMBER`, level 7), this one is no retry. It gets `sequence-reused`, with the stream's next number. | 43 before, under 10 now |

A run of numbers that no partition has, and that some partition could still take, is still tried one at a time, since each may be a lost message. Compaction can leave a long one. A new `Producer-Id` ends that.
A node could have noticed the same content under rising numbers, but a device that resends two equal messages would then be sent past lost ones.
