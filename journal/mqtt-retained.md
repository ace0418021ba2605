# A retained message and a new subscriber (MQ1)

A retained message takes two commits: one in its stream, and one in `__mqtt`. A client that subscribed between them got it from neither. The first cure was an announcement in the
keeper's memory, for which searches waited. It ended after 5 s, or with the keeper's leadership, so a publisher's node that stood still for 7 s still left a subscriber with the old value.
A node that died between the commits left the stream and the retained copy different for good.

The cause was that only the publisher could say what the stream had. Now the stream says it.

| option | why not |
|---|---|
| Save the announcement, and wait without a limit | A dead publisher blocks the topic for ever, and any lease brings the bug back. |
| Send late messages to those who searched meanwhile | Each session must remember, for each topic, whether it has had a newer one. |
| Store a missed message again | QoS 2 and numbered messages would be stored twice. |
| Keepers always read the streams that have retained messages | The simplest, but one retained will in a busy stream makes up to 16 nodes read all of it. |
| A publish that is refused beyond an announced offset | Exact, but it puts a condition on every protocol's publish path. |
| **Save the announcement with the partition's end. A search reads the partition from there.** | Chosen. A retained publish costs a third commit and a ReadIndex. |

Only the last was built. A stream is read only while it has an open announcement, and then only for a search or after a second.

A message is retained only under an announcement that was open when it was stored. One is dropped a minute after another message was retained on its topic,
which is usually the client's repeat. If its own message is stored even later, the two publishes overlapped, so it may count as the older. It is then not acknowledged.
An announcement whose message never came, on a topic that never gets another, would keep its keeper reading that partition for good.
So it ends once the partition has answered in each of 15 minutes. Only a node that was frozen for so long, with its clock stopped too, can store the message later. That copy is neither retained nor acknowledged.
A plain repeat is stored again and retained. A numbered repeat is a duplicate, and is retained in place of an older message, or under the announcement, which stays on a topic with no value: see [MQ2](bugs/mq2-paused-node-stores-unretained.md).

Paho's broker tests were run again with this: 33 of 37 pass, and the same four fail as before.
