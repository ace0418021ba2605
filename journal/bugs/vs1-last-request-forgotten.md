# VS1: A keyed device's retry is stored again if only its last request's partition has forgotten it

**Found by** a model, by reading. The guarantees of 0.5.0 admit it.

**How it showed.** A device's last message expired, and a day later its partition dropped the device. Another partition still had the message before. The retry followed on from that, and was stored again with a 200.
A device that all its partitions have forgotten is told so, and can choose.

**Cause.** The retry looks exactly like the device's first message to that partition.

**Open.** A fix was built and taken out again, since it could lose messages.

**The attempt** (`ForgottenRetry`, in the history). Before a request is stored in a partition that may have forgotten its device, the partition with the device's highest number is asked whether the device is idle (`IS_IDLE`).
If so, the first partition commits a skip of 10,000 numbers (`SKIP_TO`), and the device gets `sequence-used`. One request has no more numbers than that, and a keyed device has one request unanswered.

| option | why not |
|---|---|
| Refuse whenever the partition may have forgotten | A device that reconnects for each message would be refused once for each partition, with no fault. |
| Refuse, and save nothing | The next number gets `sequence-gap`, and the device goes round in a circle. |
| The node remembers whom it has told | The same circle, for a device that comes back after a minute or through another node. |
| Skip only the request's numbers | A retry that is cut shorter has its rest stored again. |

**Cost.** Where devices have left memory, a new message of a device that was idle for 12 hours gets one 409, if its partition does not remember the device. So does the rest of a batch that was half stored that long ago.
Such a request asks one more question even if its device is not idle.

**Why it was taken out** (found by a model, before it was released). The refusal also meets messages that were never stored. The guide of 0.5.0 tells a device to send a message again after `sequence-used` *unless this was a retry*.
So a device that follows it drops its first request of the morning, of up to 10,000 messages, whenever the first attempt has timed out or got a 503. That needs no fault in the cluster, and devices are not upgraded with it.
The duplicate needs a lost answer, a retry a day later, and an original that has expired. Today's guide has the device send it again anyway, so the refusal mostly just announced it.

| other answers | why not |
|---|---|
| `sequence-reused` | Every device stores the message again, as with no refusal, and is told something untrue. |
| A new type | Devices that do not know it stop, or drop the message. |

**What the attempt had left.**

- A device that has not written to a cut partition since a recovery or a restore. Its number is either forgotten or lost, the logs are the same, and a refusal would give up lost messages that it can still send.
- A producer's age is each replica's own, and starts when the replica applies the batch. A leader that caught up late takes the device for young. Ages in the log would need a time in every batch that no client chooses.
- A retry of a device's very first request, since a new device must be able to begin.

**Tests.** In `KeyedPublishTest`, `aLastMessageThatOnlyItsPartitionHasForgottenIsNotStoredAgain` is expected to fail. `anIdleDevicesNewMessageIsStoredByAPartitionThatHasForgottenOthers` fails with the attempt. All of this was run only in the simulator.
