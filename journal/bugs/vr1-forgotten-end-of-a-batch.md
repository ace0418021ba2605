# VR1 and VR2: A keyed device that one partition has forgotten cannot get on

**Found by** a tester, a model, on real processes. Two constants were changed in those, so that a day took 10 s and a node had room for 2,400 producers. VR1 is in 0.5.0 too.

**How it showed.** A device's last batch went to several partitions, and was acknowledged. Its last message expired or was compacted away, and a day later that partition dropped the device.
Every new message then got 503, "an earlier batch may be saved only in part", for as long as another partition kept its part.

**Cause.** A batch is known to be whole only by its last piece. Without that, the highest number left is that of a piece which was sent side by side with others, and the rest was waited for.

**Fix.** If any partition may have forgotten the device, the rest may never come. The device is told of a gap, at the lowest next number of the partitions, as after a loss. That calls nothing saved that is not.

**Cost.** Where a partition may have forgotten it, a device that sends on before its batch has a 200 gets that gap in place of a 503.

**Test.** `KeyedPublishTest.aDeviceGetsOnThoughThePartitionWithTheEndOfItsLastBatchHasForgottenIt`.

## VR2, which is open

It came with [TL1's refusal after a loss](../numbers-in-doubt.md). A device that is sent back to 0, and has only new messages, gets `sequence-used` with the very next number each time, since that one may belong to a lost message of another partition.
So it needs as many requests as it has ever sent messages, unless one meets a partition that can compare it. Nothing is lost or stored twice. A larger `next` would send a device that does resend past lost messages that can still be stored.
