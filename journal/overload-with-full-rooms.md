# Overload with every room full

**The question.** Does a node whose rooms are all full survive ten minutes of overload, through a slow disk and a crash, at `--memory 256m` and at the default?
Does it stay within promise 11, and is every acknowledged message read back?

Eight shared cores cannot answer that. The load is then too weak to fill the budgets, and nodes with few cores have few threads, each of which keeps buffers. So this takes one machine of 32 cores, with both sizes side by side.

## The run

The script is `bin/overload` at d4f29c3e2, which is also the build. It was changed to make partitions first, 20 for each MiB, and to have queues in 30 partitions. Each cluster had three nodes on 12 cores, and its folders in memory.

It takes partitions, retained messages, queues, groups and producers until each is refused. Then 104 Kafka connections send messages of 1 KB to 8 MB, 16 send 900 KB over HTTP, known producers go on, and six readers lag behind.
All fsyncs are slowed until about 80 MB/s is saved. One disk takes 2 s longer for two minutes, another stalls for one, and the third node is killed for 30 s. Messages shrink about fortyfold.

| one run each | 256m | default |
|---|---|---|
| partitions; producers; retained messages | 5,500; 19,982; 657 | 13,500; 19,983; 1,625 |
| acknowledged | 651,568 messages, 49 GB | 1,098,823 messages, 52 GB |
| missing or changed when read back | none | none |
| nodes that ended by themselves | none | none |
| resident memory that promise 11 allows | 518 MB | 921 MB |
| the fullest node, most of the time | 550 to 590 MB | 935 to 985 MB |
| **its peak** | **615 MB** | **1,048 MB**, in the crash |

So **promise 11 is missed** at both sizes ([N30](bugs/n30-large-messages-pass-the-memory.md)), though both stay far within the 512 MiB that the launcher demands.
The other rooms left producers little. One minute with 268,000 producers and few partitions, on three shared cores, lost nothing either.

**Nothing was saved for the first 25 s of the stall at 256m, and 40 s at the default.** At the default, the node whose disk had been slow was still thousands of entries behind in all eight busy partitions that had a leader, a minute after its fault had ended.
So no majority was both sound and caught up. An overload takes what a catch-up would need.

## Every call, abandoned

`AbandonedCallsIT` ran beside that with 300 connections for each call. All 85 HTTP routes, 60 Kafka APIs and 15 MQTT packets passed, each protocol on a cluster of its own, and the nodes of the first peaked at 503 MB.
The machine had no AssertJ, so a few lines stood in for its assertions.
