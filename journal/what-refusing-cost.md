# What the fixes after 0.5.0 cost, and what they removed

**The question.** Some fifty known issues were ended by refusing, waiting or removing. Did the main job get slower, and did the code get smaller?

## Lines of main Java

The removals were expected to take out 3,000 lines. They took out about 850.

| change | expected | got | why |
|---|---|---|---|
| [nothing is merged](nothing-is-merged.md) | −1,000 | −1,157 | |
| [one base level](one-base-level.md) | −700 to −1,000 | −464 | Readers of old formats stay, and the migration does more. |
| [hidden streams](hidden-streams.md) | −900 | +456 | Room, erasing, the commands, and running beside 0.5.0 outweigh `FinalPoint`. |
| [MQTT's rights at delivery](mqtt-rights-at-delivery.md) | −450 | +320 | Narrowing saved subscriptions costs more than the search did. |

With the other fixes, the main code grew by about 3,700 lines. The wrong guess was the same twice: the estimate counted the mechanism that goes, and not the way from it for data and clusters that exist.

## The main job

The referee's `slow-disk`, on a machine of 32 cores that ran nothing else, in three alternating runs. The new build is 3e23608f.

| | 28b409d9 | new |
|---|---|---|
| p99 on the slow disk's streams, ms | 7.5; 6.7; 492 | 7.2; 7.3; 7.1 |
| p99 before the fault, ms | 6.2; 5.4; 715 | 5.7; 5.9; 5.7 |
| messages a CPU-second | 3,638; 3,961; 3,749 | 3,814; 3,640; 3,996 |

In 28b409d9's third run, which failed, the machine's cores waited 832 s for their host. There is no difference beyond the noise.

Its `steady`, in the same way, with ab645181:

| | 28b409d9 | new |
|---|---|---|
| p99, ms | 5.4; 5.5; 5.6 | 5.5; 5.4; 5.5 |
| messages a CPU-second | 3,542; 3,571; 3,502 | 3,585; 3,750; 3,558 |

Its `transactions`, in the same way, with 4a361ffc:

| | 28b409d9 | new |
|---|---|---|
| commits a second | 976; 1,019; 1,001 | 932; 997; 990 |
| p99, ms | 20.1; 19.4; 19.7 | 24.7; 19.9; 19.7 |

The new build was 1 to 5% slower in each pair. Its cores also waited longer for their host: 40, 7 and 1 s, against 2, 1 and 1. So a cost of 1 or 2% is neither shown nor ruled out.

## What the simulator's new seeds found

Of the first 2,800, two failed.

- `--archive`, 6110127: a move that was decided in one delta with its stream's deletion stopped the controller's node. A hidden stream keeps its placements, so the check for a missing partition passed. It is fixed.
- `--transactions --archive`, 6140252: the bucket had failed from the start, so the cluster had no archive, and a deletion was final. The run now deletes only once it has one, and the guide says so.
