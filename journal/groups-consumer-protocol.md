# The consumer protocol (KIP-848)

With `group.protocol=consumer`, the Java client failed, and librdkafka read nothing and said nothing.
[The first trial](groups-coordinator.md) of Kafka's coordinator library ended by saying to try it again for these groups.

## The second trial

A throwaway program drove a `GroupCoordinatorShard` of `kafka-group-coordinator` 4.4.0 with heartbeats. A second shard
replayed its records, as a successor would. It ran five times, on a machine busy with other work, so times are rough.

| question | found |
|---|---|
| Threads | It started none. |
| Size | It loaded classes from 7 more jars. The first heartbeat took 403 and 441 ms. |
| Does a seed replay? | Yes. With a fixed clock, three runs wrote the same records. Clients choose their member IDs now. |
| Does it block? | A join assigned on the calling thread, and gave our executor nothing. With 300 members and 8,000 partitions that took 4 to 5 ms, and 14 to 17 ms (34 at most) when the members read different topics. |
| Its records | One heartbeat wrote up to 120, marked to be saved all together. Our log promises only a prefix. |
| A heartbeat that takes partitions away, sent again to the successor | The second answer had no assignment, so the member was never told. |
| A heartbeat that raises the member's epoch, sent again | `FENCED_MEMBER_EPOCH`: the member must drop all its partitions. |

The last two are not faults in Kafka. There a client sees its coordinator fail, and then sends all its fields. Here a
coordinator moves for every slow disk, and the node resends the request unchanged so that the client sees nothing.
A group can also change protocol while it runs, so the library would have had to take over classic groups too, and
the first trial's reasons against that still stand.

| option | |
|---|---|
| the whole library | every hand-off could fence or strand members; assignments stop the loop |
| its assignors alone | kept: 1.5 MB in three jars, no state, and the same assignments as Kafka |
| assignors of our own | the balancing of members with different topics is the hard part, and is already written |

Regular expressions use RE2/J, as in Kafka, so that the same ones work.

## What was built

- **A member's record says what it holds, and that alone keeps a partition from having two owners.** The release is
  written before the grant, so any prefix of the log is safe.
- **The target is not saved.** A successor computes it from what the members hold, and a stable group stays as it is.
  Kafka saves it, which is most of those 120 records.
- **Every change to a member's partitions gives it a new epoch, and only a heartbeat with that epoch moves it on.** Any
  other is told the assignment again. The first design kept Kafka's epochs, and needed a flag, a remembered nonce and a
  second epoch to tell a resent heartbeat from a new one. On paper it still let a late heartbeat release a partition that
  the member had been given since. The price of the rule is that members of a stable group show different epochs.
- **Commits accept an earlier epoch** for partitions held ever since (KIP-1251), so those extra epochs fail no commit.
- **Assignments run on one background thread.** A heartbeat that starts one waits for it, so a first member has its
  partitions in its first answer.
- **A change of protocol is one write.** Each member's record is first made valid for both. Only a stable classic group is
  changed, and what a cooperative member owned at its last join counts as held until it joins again.
- **Each group has one timer, set for its next deadline.** Before, a tick found a silent member up to 500 ms late, and woke
  the loop twice a second for every group.

On one real node with 2,000 partitions, 1,000 members of a throwaway client joined over 5 s, and shared the partitions
evenly after 8.3 s and 5,538 heartbeats. The loop's longest cycle in that minute was 11 ms, the same as in the seconds
before they joined. That is one run, on a busy machine.

## Do the tests notice?

`MemberChurnTest` starts, stops and kills members of both protocols while the coordinator crashes, pauses, loses power,
is cut off or freezes. It has passed 300 seeds of each of its two stories (`-Dseeds=300`). Each rule was then broken in turn.

| broken | fails, of 16 random runs | and in `ConsumerProtocolTest` |
|---|---|---|
| give out a partition that is held | 16 | 3 |
| act on a heartbeat with an earlier epoch | 0 | 1 |
| answer before the grant is saved | 5 | 0 |
| fence the epoch before a lost answer | 8 | 1 |
| do not save what is being revoked | 4 | 1 |
| let any earlier epoch commit | 0 | 1 |
| change protocol during a classic rebalance | 5 | 0 |
| forget what a cooperative member still owns | 4 | 0 |
| refuse members' epochs after changing back | 1 | 0 |

## What is left

- Only the Java client was tried. The librdkafka that the tests use, 2.0.2, predates the protocol.
- A client that has been given a partition, and reports after a failure that it does not own it yet, is believed. If it
  then takes the partition before it acts on the revocation, two members read it for that moment. The protocol has no
  way to say "about to own".
- Share groups and Streams' own protocol are not advertised. A share consumer fails on its first poll, and Streams 4.4
  with `group.protocol=streams` failed in half a second, each with an error that names the protocol.

## Heartbeats, epochs and memory

- A session lasts 45 s, unless the nodes are started with another `--consumer-session-timeout`. Members send 15 heartbeats
  in that time, and more while they wait for a partition. There are no settings for single groups.
- A member's epoch rises when its own partitions change, and not when only the others' do. So the members of a stable group have
  different epochs, where in Kafka they have the same one.
- An assigned partition takes 20 bytes, and each topic 40 more, and another 40 for each member that reads it.
  Each name in each member's subscription takes about 80 bytes, so a large group should name thousands of topics by a regular expression.
