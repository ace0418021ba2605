# MT1: a subscription has no place in an old stream

Found by models, before 0.6.0 was released. Since [rights are those at delivery](../mqtt-rights-at-delivery.md), a subscription begins at offset 0 in a partition where it has no offset.
That is right for a partition that is newer than the subscription, or that a recovery had lacked. There were six other ways to have none.

| trigger | what happened | now |
|---|---|---|
| A stream was granted under 0.5.0 while the session was away. The upgrade's own advice, to grant `*/{device}`, does that. | All of its history was sent. | The subscription is narrowed to where it has offsets. A share begins at the end. |
| A new worker joins a narrowed share after a grant. | The keeper took each stream that it lacked for one that had come back, and sent all its old jobs. | It does so only for a partition that was restored from the bucket, or that a recovery before the share may have lacked. Those are still replayed if they were only closed to the share (MT2, **open**). |
| A stream came and was hidden while the session was away. The client then subscribes to another of its topics, and the stream is restored. | The new subscription put the cursor at the end, and the earlier one skipped its messages. | Such partitions get a bookmark at 0 when the session returns. |
| The same, with a narrowed subscription and no second one. | The restored stream looked old, and stayed outside. | The same bookmark. |
| A client subscribes while a stream of over 256 partitions is hidden, and the stream is restored. | A subscription takes the ends of only 256 hidden partitions, so all of the history was sent. | The stream that was deleted last counts whatever its size. Others do not, since a day's deleted streams would then fill every session (MT3, **open**). |
| A change of `--mqtt-rules` brings an existing stream under a saved filter. | All of its history is sent. | **Open.** |

## Why the last is open

The usual change makes an empty stream and then maps topics to it. There the start is exactly right, and any later offset skips commands to devices that are away.
A session cannot tell that stream from one with a history, so to leave it outside, or to begin at its end, would trade a rare replay for a common loss.

The fix is to keep the rules in the cluster, with the ends of their streams when each rule began. A session would begin there. That needs a new stored format.

Tests: `MqttGrantTest`, `MqttLostStreamsTest`.
