# The doors of queues

**The problem.** A hung job held up its partition, and there could be no more workers than partitions. The partitions keep each queue's state. This page is about what lies in front of them: groups, settings, Kafka's sessions and HTTP's tokens.
The options that lost were only reasoned about, and none was built.

## Where each thing lives

| thing | is kept | not chosen, and why |
|---|---|---|
| settings | in the metadata, as one value for each group | At the coordinator, every partition's leader would need a cache and a way to drop it. |
| members | on the groups' coordinators, in the records that consumer groups use | |
| assignments | nowhere. Each heartbeat is answered from the members and the metadata. | A saved target needs epochs, and an answer that is lost at a hand-off strands its member, as in [the consumer protocol](groups-consumer-protocol.md). |
| which streams a group has queues in | at the coordinator, as an offset for each partition | In the metadata, any worker could fill its room. As an offset it already follows renamings, deletions and each user's share of the room. |
| a session | on its connection | Kafka's table by member lets an old connection's end close the new session. Java, librdkafka and franz-go send both requests on one connection. |
| a token | nowhere: it is the partition, the offset and a random number for the take | A table of tokens would tie a worker to one node. |

**A take never makes a queue.** It is told that there is none, and its door then has the coordinator note the stream, and opens all the partitions. So the name and the room are checked once, with no cache to go stale after a deletion.
The note holds [each partition's start](bugs/qu2-late-opening-goes-by-timestamps.md). One that is added later has none, and is read from its first message.

**Each partition has two readers.** The first idea was to give every member every partition, which needs no assignment at all. But Java's client asks all its leaders at once, and buffers what comes. On 120 nodes a worker would lock 120 batches while it worked on one.
One reader, as in Kafka, lets a hung worker hold up its partition, which is what queues are for avoiding.

**HTTP starts at the beginning** unless the group is set otherwise. Kafka's default skips what the stream holds, and its clients expect that. Someone who publishes three jobs and then starts `curl` does not.

## A new leader

Java's client drops its pending acknowledgments for a partition once it hears that the leader has changed. So the old node gives it no more of that partition's jobs, forwards what it acknowledges, and names the new leader only when the session holds nothing.
If the client hears through its own refresh, it leaves the partition, and the node releases those jobs at once. The first version gave them back uncounted from the door. That had no bound, so it was left to the partition, which excuses a limited number.

## Checked

- `ShareConsumerIT`'s 14 cases gave the same results on Keelson and on Kafka 4.4.0's broker. The broker of `bin/kafka-classpath` is 4.3, which has no dead letters.
- `ShareApisTest` has the bugs that Kafka fixed after 4.4.0 and that belong to a door: a late opening, an old connection's end, starved partitions, and a partition that is named only once.
- By hand, Java 4.2.0, 4.3.2 and 4.4.0 and two HTTP workers shared a group on three real nodes, beside librdkafka's example, built from its source after 2.16. Nodes were slowed, killed, stopped and paused, and a worker was killed.
  In two runs, of 9,544 and 9,920 jobs, none was lost, accepted twice, delivered after its acceptance, or delivered more than its limit. The author wrote that check.
- A tester, a model, checked three more records with its own checker: 65,211 jobs, each for two groups, on three and five real nodes. Two runs had kills, pauses, cuts, wipes and jobs that kill their workers, and broke no promise.
  In the third, with only slow disks and moves, no acknowledgment of a held job failed, and no delivery was used up. In the second, one good job died: its three seen deliveries ended with no acknowledgment, beside poisonous jobs. No worker saw its last, which a Java client had probably fetched ahead when another job killed it.
- `RequestCostTest` found that describing groups' offsets one after another cost 2,500 steps for each, against a limit of 2,000. They now go together. It also showed that DeleteGroups was within about 1% of that limit.

## Measured

    keelson bench queues --warmup 50 --seconds 45
    keelson bench queues --bootstrap HOST:PORT --pids PID,PID,PID --warmup 50 --seconds 25

Three brokers and 200 workers shared three cores of a busy machine, with their data in memory, and each ran once. **These figures are too rough to compare the two:** over half of Keelson's CPU time was still the compiler's, and Kafka was probably as cold.

| | jobs a second | for a CPU-second | acknowledgments' p99 |
|---|---|---|---|
| Keelson, with 2 ms added to each fsync; another run with 20 s of warm-up | 13,565; 6,007 | 9,295; 3,831 | 133; 254 ms |
| Kafka 4.4.0, with no fsync | 1,438 | 630 | 768 ms |

With 40 workers at 1,000 jobs a second, and one disk slowed by 2 s, the p99 was 15.2 ms, in one run. No acknowledgment failed, and no job came twice.

## What is left

- A reset or a deletion changes one partition after another. If it fails half way, repeat it.
- A partition in which no worker has asked yet has no counts, so a backlog in one that was just added shows only once a worker takes.
- `keelson group reset` moves no queue. It used to say that the group does not exist (QU4), and now names the tool that does.
- A late opening, a late reset and the queues in a deleted stream were left here at first. [They have been mended](bugs/qu1-late-opening-skips-jobs.md).
