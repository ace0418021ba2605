# Growth as a barrier

**The problem.** After partitions are added, a session reads a key's former partition to its end before it sends the key's new messages. That end was not final: a message could still commit there, or still be on its way ([GO1](bugs/go1-late-message-is-overtaken.md)). Numbered messages already closed their former partitions with `KeysSpread`.

## Who closes a partition, and when

Only the last of these was built. The others were rejected by reading.

| option | why not |
|---|---|
| The operator's node closes every old partition, and then submits the growth | If it dies in between, the partitions are closed at a count that does not exist, and the stream takes no keyed message. |
| The controller holds a pending growth until every old partition has committed its closing | One partition that is down stops keyed publishes to all the others, which are closed while the new ones cannot be used. It also holds up the growth of streams that only Kafka's producers use, whom no closing can refuse. |
| The session waits for the leader's uncommitted entries | A message on its way to the leader is missed. |
| **Whoever relies on a partition's end closes it first** | Chosen (`GrowthBarrier`). No reader takes an end before the barrier has committed, which is all that the order needs. It stores nothing new, and a partition that is down holds up only its own keys. |

A leader also refuses a former count as soon as its own metadata has the growth, since `KeyOrder` trusts the milestone between two old partitions.

**After a recovery that lost the growth,** a closed partition refuses the only count that nodes know. A node then asks the controller, and if that has no more partitions, sends messages with no numbers as it did in 0.6.0.

**Costs.** One command in each partition's log for each count. One question for each node and old partition, when a session first needs its end, which [needs no commit](bugs/xc1-subscription-waits-for-a-commit.md) once the partition is closed. A keyed HTTP message can get 503 in the moment in which its node lacks the growth.
`KeyOrder` did not get shorter, as had been hoped: its cases are for Kafka's producers, which keep to the old count for minutes.

## Refusing a growth

[J22](bugs/j22-half-stored-batch-and-growth.md) needs a half-stored batch, and keys that move between old partitions.

| option | why not |
|---|---|
| Refuse for any stream that has had numbered, keyed messages | It strikes every fleet that uses QoS 2, though single messages are safe. |
| A mark in the metadata, which a stream's first batch must wait for | It has no race, but a publish would need the controller, and the mark would never go. |
| **Ask the partitions whether a device's last batch went side by side** | Chosen (`GrowthCheck`). It stores nothing, and covers streams from 0.6.0. A first batch can slip in between the check and the growth. |
