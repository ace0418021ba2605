# Kafka's topic settings

A topic had three settings. Of Kafka's 37, 25 were refused even at Kafka's own values, so MirrorMaker could not copy a topic, and five were
accepted and forgotten, so a program that read its settings back found others.

## What is stored

Fixed fields would have needed a change of format for each new setting. A topic now stores the settings that were set, by Kafka's names, and
derives once what a publish and a partition need. A change is sent as edits, not as the new whole, so two clients that change different settings
do not undo each other. `JavaAdminIT` reads the list and the defaults from Kafka's own `LogConfig`, so it fails when a newer Kafka adds a setting.

`min.insync.replicas=3` on three replicas used to be accepted and ignored. Its user believes that every message is on three disks, and it was on two,
so it is now refused. Lower values are promises that Keelson exceeds.

Kafka refuses a timestamp over an hour ahead unless told otherwise. Here that default stays off. Retention does not go by messages' times, so a wrong
clock does little harm, and refusing would lose a device's messages.

## Whose clock is LogAppendTime?

| | for | against |
|---|---|---|
| the node that takes the publish | No change below the listeners. | After a hand-off, producers stay on a node that forwards. Their times would be of another clock and from before the forward, and so out of order in the log. |
| the leader | Times are in the order of the log, as in Kafka. | The time is under the batch's checksum, and must travel back with the outcome. |

The leader stamps. The listener sets the batch's attribute, so the leader needs no settings: it tests one bit of each batch.

## Converting codecs

Checking an uncompressed batch of 1 MB of JSON, in 1,000 records, takes 0.04 ms. Converting it takes (rough, best of several):

| lz4 | zstd 3 | gzip | zstd 19 | zstd 22 |
|---|---|---|---|---|
| 2.5 ms | 3.3 ms | 33 ms | 443 ms, and 80 MB outside the heap | 783 ms, and 700 MB |

So it cannot run on the loop, nor on the two threads that check every topic's large batches, where one topic at level 19 would delay the others by
half a second. It has two threads of its own, and levels above 19 are refused. The records are streamed from one codec to the other unparsed, and the work
stops once the result outgrows `max.message.bytes`.

The first version returned each result through serial code. That stops every lane, once for each publish to such a topic. It now returns through the connection's lane.

Conversion runs on two threads that do nothing else, and the connection's later requests wait for it. At any level Zstandard looks back 2 MiB at most, with small tables, which is why high levels gain less than in Kafka.
