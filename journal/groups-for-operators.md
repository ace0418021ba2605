# Lag and resets without Kafka's tools

An operator who tried Keelson could not see how far a group was behind, or rewind it, without
`kafka-consumer-groups`. The one thing that Keelson called lag was a replica's, which is now its *backlog*.

## Where lag is computed

A group's coordinator knows the committed offset, and each partition's leader knows the end.

| option | cost | |
|---|---|---|
| The coordinator asks the leaders at each scrape. | Up to eight queries of the whole cluster for every scrape, and `/metrics` would wait for other nodes. | not built |
| Prometheus subtracts two series. | Nothing between nodes, but it needs the recording rules. | kept for metrics |
| The node that is asked joins the two. | One query of the cluster for each HTTP request. | built for the API |

## What a scrape costs

The metrics used to stop at 10,000 offsets and say nothing, so a sum over a group that was cut in half
understated its lag. A group is now exported whole or counted in `keelson_groups_omitted`, and the limit is
30,000 series. The loop copies them about 2,000 at a time.

One node coordinated everything here: 2,000 streams, 14 groups with an offset in each, and 1,000 groups with
one offset. That gave 29,026 series and 2.5 MB. A client asked for `/healthz` without a break meanwhile, and the
table gives its slowest answer during each of 40 scrapes. Other work kept the machine's load average near 20 on
32 cores, so the figures are rough. Each cell has two runs.

| the series are written by | a scrape takes | slowest answer: median | 90th percentile |
|---|---|---|---|
| the Prometheus client | 60 to 80 ms | 2.2, 3.2 ms | 6.0, 9.9 ms |
| `SeriesWriter`, which was kept | 34 to 41 ms | 2.3, 2.1 ms | 3.5, 3.3 ms |
| no scrape | | 0.2 to 0.6 ms | 0.4 to 4.5 ms |

The first guess was that the copy held up the loop. The JVM's log showed young collections of 10 ms and more instead,
although the text is written on another thread: the client keeps several objects alive for each series.

On the same node, describing a group of 2,000 partitions took 11 to 16 ms, resetting it 56 to 97 ms, and
`keelson group list` 1.6 s for all 1,014 groups, with the JVM's start.

## A reset is a commit

The coordinator refuses a commit from outside a group that has members, in the step in which it would write it. So a
consumer that joins during a reset either starts from the new offsets or makes the reset fail.

A forwarded commit that moves an offset back is normally refused, since it may have been overtaken. That would have
refused every rewind through any node but the coordinator's, so a reset is marked as an operator's, and is exempt.

The end for `latest` comes from the leader, after it has asked a majority. The cluster query that shows lag was not
used for that, because its answers can be a second old.
