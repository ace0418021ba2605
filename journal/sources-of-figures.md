# Where the guides' figures come from

The guides give each figure with its method. This page says which build it is of, and where the runs are.

## One machine

| in [the guide](../docs/performance.md) | build | runs |
|---|---|---|
| hiding, batches, and the peak at 150,000 | 61d379d08 and 6c355b342, on the way to 0.7.0 | [beside 0.6.0](speed-after-0.6.0.md) |
| Keelson's other figures | the last builds before 0.6.0 | [every run, beside 0.5.0's](release-0.6.0-runs.md) |
| Kafka's | 4.4 | Except for queues, it ran on an earlier day. |

The light load's aim of 5.5 ms was met in two runs, and the starved ratio's aim of 1.15 in one of three. The worst run on a host that withheld CPU had a p99 of 72 s.
Transactions were measured with no repeat of commits, which is not the default.

This chart of the peak is of an earlier build:

![Publish p99 in each second at the peak, while one disk takes 2 s for an fsync](peak.svg)

Earlier builds also have figures for [fan-out, the archive and repair](runs-of-0.4.0.md), [overload, a hot partition and capped disks](runs-with-shards.md), [rolling restarts](earlier-runs.md#a-rolling-restart) and [floods](floods.md).
Two pages say what [light load](light-load.md) and [large batches](cpu-of-a-byte.md) cost.

## Separate machines

[The guide](../docs/performance-fleet.md) has [the runs of d00b43e7e and 083584ae6](fleet-of-0.7.0.md). On 120 nodes, [a bug of the benchmark](bugs/bs1-shards-load-one-stream.md) loaded 99 streams twice and 122 not at all. So the check for corruption holds on only 14 of the 40 load machines.

Earlier runs have:

- [a power cut on 120 nodes](fleet-of-0.6.0.md)
- [where the time goes, at up to 1,356,000 messages a second](where-the-time-goes.md)
- [packing on three capped volumes](capped-machines.md)
- [capped disks, sick machines and a lost rack](fleet-at-full-load.md)
- [growth, power cuts and a thousand nodes](fleet-chosen-machines.md#growth)

## Sizing

In [the table](../docs/deploying.md#sizing), the rows for 350,000 messages a second are of [builds from around 0.2.0](fleet-as-they-come.md). The row for JSON is from [three capped machines](capped-machines.md). All carried their load, but mostly missed a p99 of 20 ms.

## Clients

The trials of Flink 2.2, Spring and sarama 1.22.1 in [the list of clients](../docs/compatibility.md#clients) were made outside CI, before 0.4.0. [Those with transactions](transactions.md) have their counts. kafka-go and franz-go were reported to work then, with no cases recorded.
