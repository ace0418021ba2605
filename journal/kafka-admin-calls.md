# Replicas placed by hand, and the other admin calls

`kafka-reassign-partitions`, `kafka-leader-election`, `kafka-log-dirs` and `kafka-get-offsets --time -3` all failed, and a producer to a new topic waited a minute and gave up.

## Placing by hand

The controller moves every partition onto a copyset within seconds, so a move by hand would simply have been undone. It needed a mark.

| the mark is on | for | against |
|---|---|---|
| the topic, as a setting | Kafka's tools could show and clear it. | Moving one partition would pin them all, and MirrorMaker would copy a setting that Kafka refuses. |
| the partition | Exact. | It needs a command of its own to clear it. |

It is on the partition. A pinned replica is still replaced when its node is drained or gone for long, since a drain that never ends and a partition that stays short of a replica are worse than a broken wish.

A move used to be recognized by the replicas that were leaving. A partition that only gains replicas has none, so it would have been reported as complete at once. A move by hand
therefore records the nodes that it came from, which is also where cancelling it returns, however many moves have been asked for since.

The random simulator now moves, grows, shrinks, cancels and unpins under its faults. In its first 4,000 seeds it found two bugs, both now in `PlacedByHandTest`:

- A partition could be grown to all the nodes while one was draining, so the drain never ended (3 seeds of the first 800).
- The only voter of a partition that was growing, restarted after a remount with no link at all, waited for the new replica for ever. The restart wait counts only time with a link,
  which had been harmless because a node with no link was never a majority of a partition with other replicas (1 seed).

## Calls that needed no new state

- **Creation on first use.** Kafka answers "not yet", and the client asks again after its back-off. Keelson waits up to 250 ms for the new topic, so the first answer usually has it. It does not wait for the
  controller's verdict, which can take half a minute: the same response tells the client who leads its other topics.
- **ElectLeaders** starts nothing. Leaders already go back as soon as the preferred node is well, and forcing that would put a partition back on the disk that it has just escaped.
- **DescribeProducers.** A partition keeps a hash of each producer's ID and no time. Storing both would add 16 bytes for each of up to 50,000 producers, to every replica and snapshot, for a call that
  is made by hand. The leader reads each producer's last batch instead.
- **The greatest timestamp.** Segments know theirs, but not which of their messages have been deleted. Repeated searches by time need nothing new from the store: two when the last batch has the answer, and fewer than 130 at worst.
