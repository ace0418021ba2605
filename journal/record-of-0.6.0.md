# The record of 0.6.0

Three models that wrote none of the product grew `bin/chaos` into a recorder of Kafka's, HTTP's and MQTT's clients and of queues' workers. [Another page](promises.md) says which promises it checks.
No run lost a saved message beyond what its recovery or restore allows. **But none of the four runs on the frozen code passed, and all were short of CPU.** The aim was a clean run on three, five and nine nodes with cores to spare, and it was missed.

## The runs

All had six cores of a busy machine, folders in memory and a folder for a bucket. All but the first two sent the `--light` load. Minutes are the whole run's. A return is a recovery whose given-up nodes come back.

| build | nodes | workloads | minutes | faults | saved, in `messages` | verdict |
|---|---|---|---|---|---|---|
| bc983fea2 | 5 | messages | 2.5 | 16 kinds | 132,803 | kept |
| bc983fea2 | 3 | transactions | 2.5 | a pair, a wipe, damage, a freeze | - | kept |
| bc983fea2 | 3 | those two | 2 | a recovery, a return, a restore | 32,544 | kept |
| 6b4c8538c | 5 | those two | 5.5 | 25 second faults beside spares | 95,585 | kept |
| b19876d96 | 5 | all | 5.5 | a pair, a recovery, a return, a restore | 82,286 | kept |
| b19876d96 | 9 | messages, transactions | 6 | two pairs, two recoveries, a return, a restore | 81,818 | kept |
| 016b0ba82 | 3 | all | 7 | two pairs, a recovery, a return, a restore | 90,235 | **failed: 1** |
| 016b0ba82 | 5 | all | 9 | a pair | 86,010 | **failed: 1, 2, 3** |
| 016b0ba82 | 5 | all | 10 | two pairs, a recovery, a return | 112,161 | **failed: 4** |
| 016b0ba82 | 9 | all but messages | 14 | a pair, a recovery, a restore | - | **failed: 5,** and probably 4 |

The first three of those last four had 9, 23 and 20 threads waiting for a core on average, for 0.4, 2.0 and 1.1 ms a turn. During the third, the host took about 27% of the cores' time. The nine nodes needed 150 s to call themselves healthy.

1. **[GO1](bugs/go1-late-message-is-overtaken.md), an open bug.** An MQTT message that is unsaved as partitions are added can be overtaken on its way to subscribers. The checker now counts that as an excuse.
2. The status stayed degraded for two minutes, since publishes waited 658 ms on the starved cores.
3. Two wills were published though their clients had said DISCONNECT, and had connected to another node a millisecond later. A fault can lose a DISCONNECT, and the checker had taken the time before the cluster was first healthy for calm. That is mended. Whether healthy nodes can lose this race is not known.
4. After a recovery, a gap sent an MQTT device back to the start of its 2,000 messages, as it may. Its repeats went at about seven a second, so it saved nothing new in two minutes. Less starved runs waited 11 to 78 s.
5. During the restore, one Java consumer threw `There are no in-flight requests for node 6`. **This is not traced.** The client may have dropped its connections on meeting the new cluster, or a node may have sent an answer that was not asked for.

## Failures of the recorder itself

- After a recovery, an HTTP device was told of a gap at 0, and then that 0 was used. Both were true, and the device now follows both.
- A second fault stopped partitions in two of five tries, when it came as soon as `stream describe` showed their spares as voters. A spare is shown so from the beginning of its swap. A second later, 25 of 25 tries passed. The swap itself was not observed.
- A dead replica is shown as `down` and never as `replaced`, so the first wait for spares never ended.

## Messages that are refused as fenced, and stored

An earlier test had found 2 of 207. Here such a message is sent alone, and the client's count of retries is noted. One of 731 was stored, and the client had sent it twice. It was never read as committed.
A refusal speaks only of its own attempt, so no promise is broken. A message that is stored with no retry fails the run.

## The other workloads' own runs

These shared three cores each.

| workloads | runs | what they found |
|---|---|---|
| `mqtt` | nine, of 2.5 to 9.5 minutes, on three and five nodes | two false takeovers, both fixed ([one](bugs/grant-on-a-dying-lease.md), [the other](bugs/sc2-false-takeover.md)), and RO1, which is open. A node that was patched to drop wills was caught in a minute. |
| `queues`, `keys` | six, of 2 to 8 minutes, on three and five nodes | no wrong answer. Twice the status stayed degraded after a restore and a recovery (RS1, open). |

## Planted wrongs

There are 9 for messages, 10 for transactions, 30 for MQTT, 26 for queues and 17 for keys. Each is found in a unit test's record, and was found in a real one.

## Weak spots

- No recovery left a transaction in doubt, so the operator who ends them has never acted.
- Losses of offsets, sessions and queues' state are excused by their time. (Since 0.7.0, those of offsets and queues, and torn transactions, also need a recovery of that very partition. Sessions still need only one of `__mqtt`.) Messages in `messages` and `transactions` are excused only from the offset that the operator was told, or if a restore's last minute has their transaction.
- The cluster is not secured, and nothing judges times. A Java worker dies by closing, and not by a signal.
