# One runtime for three coordinators

**The problem.** Groups, transactions and MQTT's state each started, loaded, admitted, handed off and answered in their own way. Groups also ran on the control loop, beside the heartbeats. A review by a model expected one runtime to save about 600 lines.

**What is shared now,** in `coordinator`: creating the topic, starting a coordinator for each partition that a node leads, loading, the clock, holding an answer until it is saved and confirmed, sending askers on at a hand-off, reading a displaced topic, and dividing memory.
Transactions and MQTT also share their limits of admission, and their calls. No message or stored format changed.

**It saved almost nothing.** The main code grew by 93 lines, or shrank by 38 without comments, imports and blank lines. The three packages lost about 350, and `coordinator` gained about 450. Most of what the review counted was each coordinator's own rules.

**What was left apart.**

- Groups keep their forwarder. It addresses one leadership and keeps requests in order, which `LeaderCalls` does not, and nodes of 0.5.0 speak it. It stays on the control loop, as does the decoding of clients' requests.
- Groups admit by bytes, and queue requests while they load.

## What the move to the shards needed

- A shard can see the metadata in the middle of a change. A fetch of offsets could then find a restored stream before its offsets had moved, and expiry could take a new partition for a deleted one. Both check `Metadata.isStillAt`. The simulator has one thread, so these were found by reading, and have no test.
- The clock ticks on the coordinator's own shard. On the control loop it would have ended sessions whose heartbeats were waiting for a stalled shard.
- A large group's work now delays the publishes of its shard, and no longer the heartbeats. That was not measured.

## Measured

Three nodes and their clients shared three cores, with 2 ms added to each fsync. The runs alternated, on a machine with a load average of 55 to 110, so they are rough. The later build has other changes too.

| | ab645181 | after |
|---|---|---|
| the referee's transactions, a second | 821; 808; 895 | 715; 882; 951 |
| their p99, ms | 31; 40; 29 | 50; 30; 25 |
| commits of 12 offsets by 16 Java consumers, a second | 2,405; 2,382; 2,445 | 2,533; 2,605 |
| their p99, ms | 13.9; 15.0; 13.6 | 13.7; 13.6 |

A compiler shared those cores during the run of 715. In a third run of commits the cluster never became ready. Its logs were not kept, and the cause is not known.
