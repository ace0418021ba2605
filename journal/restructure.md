# The restructure

## The problem

`raft`, `store` and the simulator read well. The rest was hard to pick up, and could not have been divided among threads.

- The package `stream` was one object spread over 22 files. Twelve classes reached each other through a locator, `Replicas node`,
  84 times. Five of `Replica`'s fields were written from outside, and liveness rested on everyone remembering to call `wake()`.
  Much of this came from splitting files to stay under 400 lines. That limit is gone.
- Some fifty invented words stood where Raft or Kafka has one, 17 class names were used twice, and "stream" meant both a topic and a partition.
- Four packages were flat lists of 39 to 48 files, and a node carried the benchmark, the plots and the demo.

It was done as one step that changes no behaviour, before the work on speed. [The architecture](../docs/architecture.md) describes
the result, and [the index](README.md#old-and-new-names) lists old names beside the new.

## How we knew that behaviour stayed the same

`bin/simulate` ends by printing a digest of its histories: every frame that the nodes sent, and when. The first commit (5ed2b69) was a
scripted move and rename, which used the compiler's view of the code. The digest of 100 histories was 97f736e1dfe888ec before it,
after it, and after every later step up to "Put a partition's state behind a state machine" (8b9f7a0). There the entry kinds `TRIM` and
`FORGET` became one kind, `COMMAND`, with a type byte in its payload. That changed bytes on the wire and in the log, and the digest became
1a4071821ef433df, where it stayed.

The digest covers only what the simulator's random runs execute. The listeners and the tools rest on their own tests.

## What went wrong

The script knew the types of the code, but replaced words in comments blindly. It left sentences such as "the follower has begun to
partition", so the comments had to be read again by hand. It also broke eight of `raft`'s transcripts, which spell out the names of
messages. Those failed loudly. Worse, it made one `doesNotContain("AskVote")` unable to fail, since no message had that name any
more. No test could show that; it was found on review (229e9ce).

## What was tangled, and what we chose

| part | before | now |
|---|---|---|
| `raft` | It knew the entry kinds for trimming and for forgetting producers. | It has a `StateMachine`, and reads no payload but a membership. |
| `partition` | The locator, and `wake()` from everywhere. | The locator is gone. A replica's parts report through `Replica.Listener` and `LeaderAppender.Listener` to `Shard.Hosted`, and only the shard wakes a replica. The node-wide parts are listed in `Shard.Shared`, so that a node can later have several shards. |
| `peer` | `Links` was a locator, in a cycle of thirteen classes. | `PeerTable` owns the addresses and links, `LinkManager` opens and watches them, and `NodeIdentity` answers the transport through two interfaces. `Links` only wires them together. |
| `cluster` | The only cycle between packages was `Metadata` importing `Cluster` for a constant. Two report loops were the same code. | One `ControllerReporter`, whose owner decides what is repeated. Deletions repeat until the metadata shows them. A settled move is sent once, because its leader repeats it. |
| `store`, `group` | The store's six packages formed one cycle, through four needless references. `StoreContents` and `GroupMember` had fields that were written from outside. | No cycle, and each class owns its fields. |
| `kafka` | Four budgets depended on `KafkaConnection`. | They see a `BudgetedConnection`. `ProducerSession` became an attribute of the channel. |
| `http` | `HttpListener` built the monitor and the metrics, and lent them out. | The node makes them. There is one list of event kinds. |
| `bench` | A client loop knew the clients that ran on it: a cycle of 13 classes. | It no longer does. |
| twins | Three hand-made bindings to C, and several back-offs and builders of record batches. | `Libc`, `Backoff` and `RecordBatches`. |
| the build | One jar. | The modules `core`, `server` and `tools`. A node no longer carries the commands, the benchmark, BouncyCastle, HdrHistogram, JSpecify or Netty's compression. |

`ArchitectureTest` keeps it so. It orders every package, and allows no cycle of more than six top-level classes outside `raft`, no package of
more than 20, and no top-level name twice.

## What an independent reading found

A reader who had no part in the restructure followed the architecture page's publish and fetch through the code, just after lanes had
been added. The steps came in the right order, and most of the names led straight to the code. But that one commit had already made half of
the publish's twelve steps wrong: they named a deleted class or the wrong method, or gave to `Shard` and `Replicator` what `HostedReplicas` and `LiveSender` now do.
No test checks the names in the guides. The page also used "tick" without explaining it, left out the package `peer.node`, and did not say how
an `AppendResponse` reaches the leader. The hardest thing to learn from the code was whether a given method may run in a lane: the rules were spread
over the comments of several classes, and the package comments said only "runs on the loop". The page now lists the rules, and those comments
say which parts run in lanes. Three words still have a second meaning in the code: `SegmentFlusher` has a private `Lane` of its own, "round" is
also used for ReadIndex and for ticks, and the benchmark has `--shard`.

## What stayed

- The file names `*.seal` and `streamN-M.segment`, because they are the format on disk. "Note" stays too, as `Store`'s word for a small stored value.
- `FetchContext` stays a record of shared parts, so that each of 250,000 cursors keeps one reference and not five.
- The console and `openapi.yaml` still spell out the event kinds. A test holds them to the enum.
- A cycle of five classes remains around `HttpConnection`.
- Raft's election keeps a back-off of its own, since `raft` imports nothing.
- The test package `sim` and its sub-packages still import each other.
