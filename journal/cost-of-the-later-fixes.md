# What the later fixes after 0.6.0 cost

**The question.** Did the fixes to queues, MQTT, added partitions and spares make anything slower?

**The answer.** At full speed, queues do about 3% fewer jobs a second, and 5% fewer for a CPU-second. Kafka's small messages, MQTT and HTTP show no cost that these runs can tell from noise. The referee's five workloads pass.

Each table is from one virtual machine with 32 EPYC cores, with the data in memory. 0.6.0 is c68e20491. A cell has every run, in order, and times are in ms.
The runs beside 0.6.0 are short: 24 or 25 s of warm-up, and 12 s measured.

## Queues

The new build is c178e41b2. The load had the machine to itself, and the order was new, old, old, new. At most 0.06% of the time was stolen. Every job was accepted, and none came twice.

    bin/keelson bench queues --under /dev/shm --warmup 25 --seconds 12

| | 0.6.0 | now |
|---|---|---|
| jobs a second | 145,191; 144,141 | 139,313; 140,024 |
| jobs a CPU-second | 52,196; 52,131 | 49,358; 50,039 |
| acknowledgments' p99 | 5.9; 6.0 | 6.3; 6.1 |

These are only two runs each, but the medians of the three below differ in the same way, by 4% and 8%. The cost was not traced to a commit. Over twenty changed the queues' code.

## Five loads

The new build is 2ca2fb0f7. The builds took turns, 0.6.0 first, three times. Kafka's load ran alone. To save time the others ran in pairs, each on 16 cores: queues beside the fan-out, and MQTT's publishes beside HTTP's.
Every check passed, no request failed, and the counts of deliveries were complete.

| load | figure | 0.6.0 | now |
|---|---|---|---|
| Kafka, 100,000 a second | messages a CPU-second | 14,179; 14,290; 17,090 | 14,162; 14,994; 16,125 |
| | p99 | 9.1; 9.5; 10.3 | 9.9; 9.7; 10.3 |
| | p99 to the consumer | 12.3; 12.5; 13.7 | 12.8; 13.1; 14.0 |
| | stolen, % | under 0.1 | under 0.1 |
| queues | jobs a second | 125,533; 125,130; 131,220 | **107,533**; 128,142; 121,021 |
| | jobs a CPU-second | 44,176; 43,099; 46,670 | **33,318**; 45,388; 40,771 |
| | acknowledgments' p99 | 7.1; 7.0; 6.8 | 7.6; 7.0; 7.6 |
| MQTT's fan-out, about 100,000 a second | deliveries a CPU-second | 32,134; 33,280; 33,252 | 30,574; 33,499; **28,976** |
| | p99 to a subscriber | 25; 30; 28 | 27; 30; **46** |
| | stolen in this pair, % | 0.4; 0.1; 0.1 | 0.7; 0.0; 1.8 |
| MQTT's publishes, 30,000 a second | messages a CPU-second | 10,658; 10,499; 10,258 | **9,821**; 10,716; 10,415 |
| | p99 | 8.7; 9.5; 10.3 | **11.0**; 8.3; 9.1 |
| HTTP with keys, 20,000 a second | messages a CPU-second | 7,571; 7,439; 7,500 | 7,409; 7,666; 7,454 |
| | p99 | 3.5; 3.7; 3.3 | 4.0; 3.1; 4.0 |
| | stolen in this pair, % | 0.1; 0.0; 0.0 | 0.2; 0.0; 0.0 |

Bold figures are the new build's worst. They are from the runs with the most time stolen, and its quiet second run is about level with 0.6.0 in every load.
That does not clear the fan-out, which has one quiet run and a median 8% lower for a CPU-second. Nor is 0.7% stolen enough to explain the queues' first run, which did not repeat.

Kafka's and MQTT's publishes are these, and the queues' command is above. All three add 2 ms to each fsync.

    bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate 100000 --size 200 \
        --topic-setting retention.ms=8000 --warmup 24 --seconds 12 -- --memory 8g
    bin/keelson bench --local 3 --under /dev/shm --mqtt --streams 300 --producers 3000 --rate 30000 --size 200 \
        --warmup 24 --seconds 12 -- --memory 4g

`keelson bench` has neither of the other two loads, so a small Java client, which was not kept, made them. Their nodes add nothing to an fsync.

    bin/keelson dev --dir /dev/shm/timing -- --memory 2g
    bin/keelson stream create s --partitions 12

- **Fan-out.** 1,000 clients of MQTT 3.1.1 subscribe to `s/#` at QoS 1, half of them in sessions that outlive the connection. Thirty others publish 100 messages a second in all, at QoS 1.
- **HTTP.** 1,000 connections each have one `POST /v1/streams/s/messages?key=KEY` open at a time, with no `Sequence`.

In both, clients are spread over the three nodes, a message has 200 bytes and one of 100,000 keys, and arrivals are Poisson. A wait counts from when the message was due. The CPU time is the nodes'. Only counts were checked.

## The referee

The build is c178e41b2. Each workload ran once, unchanged, on all 32 cores, and passed. 0.6.0 was not run beside it, but has [earlier figures](speed-after-0.6.0.md#the-outside-workloads).

| workload | p99 on the faulted streams | the worst second | the longest wait | messages a CPU-second | stolen, % |
|---|---|---|---|---|---|
| `steady` | 5.5, on all streams | 6.9 | 20 | 3,736 | under 0.1 |
| `slow-disk` | 8.3 | 12.8 | 23 | 3,365 | 1.4 |
| `second-disk` | 7.1 | 10.2 | 23 | 3,652 | under 0.1 |
| `two-disks` | 7.9 | 15.3 | 44 | 3,695 | under 0.1 |
| `dead-and-slow` | 7.8 | 78 | 117 | 3,482 | under 0.1 |

In `two-disks`, the streams with both slow disks waited up to 4.0 s, where 15 are allowed. The table leaves those waits out.
These workloads have no racks, so they do not show what the rule for racks costs.
