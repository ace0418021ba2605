# True health, and whether a node is safe to stop

**The problem.** A restarted node was hundreds of megabytes behind while [the status said that all was well](bugs/sc1-all-is-well-while-behind.md). An upgrade that trusted the status then stopped the next node, and publishes waited for the one that was behind.

## When is a replica behind?

| option | |
|---|---|
| A backlog of so many entries or bytes | Not built. An entry is anything from 100 bytes to a megabyte, and a hot partition's sound follower lacks hundreds at any moment. |
| Not caught up at the leader's last check, 100 ms ago | Too nervous for a verdict: one slow fsync would degrade the cluster. It is used for the check before a stop, where a needless "no" costs a second. |
| **Not caught up at any check for 2 s** | Chosen for the verdict. Kafka's in-sync replicas and the choice of a spare already use it, and it costs nothing on the path of a publish. |

A new leader counts afresh, so for 2 s after an election the verdict misses a replica that is behind. The check does not.

**A slow disk under load is now `degraded`** unless spares replace it. It used to be `healthy`, since no client waits for it. But its replicas could not carry a commit, so the next fault would show. An idle slow disk is not behind, and stays `healthy`, though the check counts it as unsound.

| on three real nodes, one run each | |
|---|---|
| 50 streams at 9 MB/s, a node away for 60 s, and then another's disk at 2 s | "All is well" came only with no backlog. The longest wait was 158 ms. With 120 s away, 0.5.0 said so 386 MB too soon, and a publish waited 4.2 s. |
| 40,000 messages a second on four shared cores, at a p99 of 309 ms | All 126 verdicts were healthy, and all 126 checks safe. |

## The check

It asks the leader of each of the node's partitions, and then every node, with the two questions that the status already had.

| what could be stale | what is done |
|---|---|
| the list of the node's partitions | The controller confirms the metadata first. Without the controller the answer is "not safe". |
| a leader that has been replaced | Each is confirmed by a ReadIndex round. |
| a leader's report | It is at most 200 ms old, or 20 µs for each replica if that is more. If a shard does not answer in time, no follower counts as caught up. |
| a node that has just died, or begun to stop | The nodes are asked last, and one that is silent is unsound. |
| the links among a leader's followers, which only its successor needs | Each node names its links. Before, a leader whose followers could not reach each other was called safe. |
| another check at the same time | Each [claims its stop](bugs/k14-two-checks-say-safe.md), and then asks the nodes again. |

A stream with fewer than three replicas is never safe. To ignore it would be a wrong answer, and to refuse for good would block every upgrade, so the operator accepts it with a flag.

**Not built.** A readiness probe that fails while the node is behind: that would take a node with a slow disk out of the clients' service.
So Kubernetes has a `preStop` hook, which can only delay.
