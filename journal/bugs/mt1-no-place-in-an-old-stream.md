# MT1: a subscription has no place in an old stream

Found by models, before 0.6.0 was released. Since [rights are those at delivery](../mqtt-rights-at-delivery.md), a subscription begins at offset 0 in a partition where it has no offset.
That is right for a partition that is newer than the subscription, or that a recovery had lacked. There were six other ways to have none.

| trigger | what happened | first fix |
|---|---|---|
| A stream was granted under 0.5.0 while the session was away. The upgrade's own advice, to grant `*/{device}`, does that. | All of its history was sent. | The subscription is narrowed to where it has offsets. A share begins at the end. |
| A new worker joins a narrowed share after a grant. | The keeper took each stream that it lacked for one that had come back, and sent all its old jobs. | It does so only for a partition that was restored from the bucket, or that a recovery before the share may have lacked. Those are still replayed if they were only closed to the share (MT2). |
| A stream came and was hidden while the session was away. The client then subscribes to another of its topics, and the stream is restored. | The new subscription put the cursor at the end, and the earlier one skipped its messages. | Such partitions get a bookmark at 0 when the session returns. |
| The same, with a narrowed subscription and no second one. | The restored stream looked old, and stayed outside. | The same bookmark. |
| A client subscribes while a stream of over 256 partitions is hidden, and the stream is restored. | A subscription takes the ends of only 256 hidden partitions, so all of the history was sent. | The stream that was deleted last counts whatever its size. Others do not, since a day's deleted streams would then fill every session (MT3). |
| A change of `--mqtt-rules` brings an existing stream under a saved filter. | All of its history is sent. | None (MT1). |

## One rule

Those fixes left three replays and made a skip, each with a case of its own. They are all replaced by this:

**Where a subscription has no offset, it begins with what was stored since it was made.** Each subscription and each share saves that moment (`Since`): the next partition id, the time of day and the metadata's version.
0.5.0 saved the same three numbers for the moment at which a session left, so its sessions and shares need no case.

- A newer partition is read from its start, as before.
- In an older one, `StartSearch` takes the first batch that is dated since, but never one beyond the partition's next *opening*. Those are 0.5.0's milestones for changes of rules, which are kept again though not written, and two that a restore writes.
  A restore's two have the same offset, and so give the start with no clock.
- A cursor reads nothing until its subscriptions are placed, and that wait is saved. So a partition that is down costs time only. A share's keeper makes the same search for its own moment.

Gone with it: the survey of hidden partitions at each SUBSCRIBE and its two limits, bookmarks for streams that came and went, the shares' own search for ends, and the guess at which partitions a recovery had lacked.

| option | why not |
|---|---|
| Begin where the session was last saved. A change of rules would then bring less. | In a rolling restart a session is saved on a node with the old rules while others already store under the new. It would skip those commands, in the most usual change. A stale node would do the same after a restore. |
| Keep the topic rules in the metadata, with their streams' ends | The rules are each node's option, so "when it began" is a span as long as the restart. Partitions that are down have no end. It mends only MT1. |
| The logs' own ages (`MessageAges`), which no producer chooses | They count a replica's time in service, which cannot be set against a session's time of day. |
| A cursor in every hidden partition, as in live ones | Exact, but a day's deleted streams would fill each `#` session, and one that is down would refuse every SUBSCRIBE. |
| Go on writing a milestone at each change of rules | It costs an entry in each busy partition for ever, for sessions of 0.5.0 that have yet to return. |

## Timestamps skipped messages

Found by a model on real nodes, before the release. A topic rule, a merge and a grant after the upgrade made no opening, so timestamps alone decided. A command that was stored after the change, and dated before the subscription, was never sent.
That takes no wrong clock, since an HTTP message's `timestamp` is its event's time. 0.5.0 had delivered it after a grant.

Each of those now makes an opening (`LastOpening`), which a leader notes before its next batch:

| change | opening |
|---|---|
| a topic rule | A node that starts with another digest than the metadata has puts its own there, once. |
| a merge | The controller records one with it. |
| a grant below level 7 | Each change of the accounts, much as in 0.5.0, whose nodes read these too. |
| a grant at level 7 | The raise is one opening for them all, since only 0.5.0 saves a subscription that a grant can widen. |

So a new cluster pays one entry for each busy partition at each change of topic rules, and nothing for a grant. The logs' ages would not do: they are known only for whole segments.

The same test found a replay during an upgrade. A cursor that awaited its search was saved with offset 0, and a node of 0.5.0 read from there. Such a cursor is now left out, and the fields 5 and 7 tell that node where to search.

## No clock

In 0.6.0 timestamps still decided for what was stored before the opening, so a batch that was dated ahead was replayed, with all after it. A model that reviewed 0.6.0 proposed the rule that now holds:
**an old stream begins at its first opening after the subscription.** What it stored before the rule or the merge matched no subscription, and is not sent.

Timestamps had also covered a leader that hears of the opening late. So a node with new rules stores in an older partition only once its leader knows the opening (`OpenedPartitions`).
They still decide where there is no opening, as below level 7, and for a subscription that is older than a deletion and has had to give up its place for lack of memory. That one would otherwise skip its backlog.

Tests: `MqttGrantTest`, `MqttLostStreamsTest`, `MqttRuleChangeTest`.
