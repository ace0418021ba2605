# What a request may cost

**The problem.** An audit silenced three nodes with one CreateTopics request of 272 KB each, from a user with no permission. A stranger's TLS records
of one byte made a node give up its partitions. [The first cause was known](kafka-bounds.md#equal-keys), and had been patched for six APIs.

## Finding the relatives

`RequestCostTest` makes requests from each API's schema, with one long list whose keys are equal, collide, are consecutive, or are not UTF-8.
It counts the branches and returns that Keelson's and Kafka's classes execute. With 2,000 items in the list:

| where | steps for each item, before | after |
|---|---|---|
| Kafka's keyed lists, in ten APIs' requests or answers | over 100,000, where it was stopped | under 1,600 |
| our sets of topics in Metadata, DeleteTopics and ListOffsets | 6,000 to 11,000 | under 1,200, unless topics are created |
| Kafka's keyed lists with consecutive numbers or IDs | 3,400 to 16,000 | under 1,000 |

Two ways to stop a node turned up that have nothing to do with hashing:

- A name of 20,000 bytes that are not UTF-8 is read as 60,000, and no longer fits in an answer. A long Metadata answer is encoded on a worker thread, where the
  exception ended the process. It needed no permission, and was confirmed on a real node.
- Compiling the subscription `(.*a){0,999}` overflowed the stack in the test, whose frames are larger than a node's. It was not seen on a real node,
  but whether it fits depended on the state of the JVM.

Reading found three more: ListGroups compared each filter with each group, a static member's topics went through `Set.copyOf`, and CreateTopics hashed settings.
The test does not see these, since the work is inside the JDK or needs several requests.

## Kafka's tables

| option | why not |
|---|---|
| Watch for repeated hash codes while decoding, as before | Different hash codes can fill one run of slots too. It covers neither answers nor the coordinator's own decoding. |
| Decode on a worker thread | The worker is then lost for minutes, and one growth of a table cannot be interrupted. |
| Decode these messages by hand | Thirteen APIs, their answers, and the consumer protocol's own messages. |
| **Replace the table's class with a list of the same name** | Chosen. It is one class of about a hundred lines, and removed the checks for repeats and the presizing. |

The price is that the order of the class path matters. The node puts its own jars first, and refuses to start if it has Kafka's class. An upgrade of kafka-clients
that moves the class fails that check or `RequestCostTest`. Java clients that run inside a test's own JVM get the replacement too.
Kafka's tools, Connect and MirrorMaker run in processes of their own, without it.

## Linear work is still work

A request of 200,000 fields took 10 to 150 ms in one piece, and 330 ms once, in code that had not been compiled yet. Slicing every API would have been a case for each.
Instead the number of fields follows the user's permissions, and heavy requests are spaced out for each user. Calls to coordinators, which cost the most, are sliced.
**A user with wide permissions can still hold a node for that long**, about once a second. A lower limit does not close that simply: 200,000 fields are
a fetch from 18,000 topics or a commit for 22,000, and a dozen kinds of request took over 50 ms at that size.

At first only permissions on the cluster, and topics that exist, raised the limit. A user who manages a prefix, as MirrorMaker's may, then lost its connection at each
attempt to create 1,000 topics (`LongRequestIT`).

## Tiny records

Closing a connection for small records was the first idea. It is safe for Kafka's protocol, whose shortest publish is known, but an honest HTTP client may write each small chunk
as a record. So on the loop, records take turns by measured time, which also covers handshakes and whatever a record's content costs.

The first version had two holes, which only further attacks showed. The records behind the one that closed a connection were decoded with no limit.
And one record can hold 500 pipelined requests for `/openapi.yaml`, which were answered outside the turns.

## On real processes

Three nodes on loopback, and the p99 of three other publishers in ms. The machine was shared with other builds, so each figure has the same run's figure without the attack beside it.

Its load average was 45 to 200 on 32 cores, so a thread that used more time also waited longer for a core. Each is one run.

| attack | before | after | without the attack |
|---|---|---|---|
| one CreateTopics of 272 KB to each node | silent for the 40 s watched | 16 | not measured |
| one-byte TLS records after a 401, to one node | 233, and the node gave up its partitions | 15 | 9 before; 17 after |
| the same to all nodes, on 48 connections each | 2,758 | **28**, **74** and **379** | 11 before; 17, 17 and 871 after |
| a user with no permission floods all nodes with the longest requests allowed | | **280 to 728** | 10 |
| strangers flood the Kafka port with tiny records; pipeline `/openapi.yaml` | | **181**; **365** | 10 |
| without TLS: tiny chunks; pipelined requests | | **284**; **101** | 14 |

After the change no node stopped or was called sick in any run. **The floods miss the goal of 20 ms.** The loop used 14 to 41% of a core during them, and the
median mostly stayed under 10 ms.

Most of the miss is the start of a flood, and the busy machine. The flood of Metadata requests with colliding names was run three times for 8 s on one cluster:

| run | p99 | the loop ran for | the loop waited for a core for | slowest publish in the first second; in the others |
|---|---|---|---|---|
| first | **904** | 18% of the time | 17% | 286; 37 |
| second | **47** | 16% | 3% | 38; 20 |
| third | 16 | 16% | 0% | 38; 20 |

Without the flood the p99 was 15. The first run is the first to use that code, and its 48 connections sign in at once. Each publisher has one request in flight, so
a slow second becomes a backlog. Collections paused a node for up to 78 ms. The load average fell from 47 to 39 meanwhile, so cold code and the wait for a core
are not told apart. The other floods were not repeated in this way.

## The limits that were chosen

The work for a Kafka request is in proportion to its *fields*, whatever names it has. A number, a length and each 64 bytes of a name are a field each,
so a topic or a partition takes between 1 and 11. A partition in an offset commit is one field. A request with too many loses its connection, and the node's log says why.

Requests of more than about 2,000 fields are charged to their user, even if they are refused, and even with no quota. That user's next request of over 1 KiB then waits until
the node has had about ten times as long for other work: a second, after the very longest. A change to topics' settings is also charged for those that are stored. Publishes and fetches wait only if they are behind such a request on their connection.
Without `--security` all clients count as one user.

| a client that | finds that |
|---|---|
| repeats old sequence numbers over HTTP | each request reads 256 MiB of the log at most. A shard has one such read of 256 KiB under way, and its users take turns. Without `--security`, partitions do. |
| sends HTTP in tiny TLS records | beyond 16 in one read, they wait for [turns](../docs/security.md#unauthenticated-connections), as a stranger's do |
| sends Kafka requests in tiny TLS records | it is disconnected, if over 256 in one read hold less than 32 bytes on average |
| sends an HTTP body in tiny chunks, or pipelines requests | it takes turns with others that do, 64 chunks or one request at a time |

## A class under Kafka's name

Kafka's messages keep their keyed lists in a hash table that a client could make take cubic time. So `core` has a class of its own under that table's name,
`ImplicitLinkedHashMultiCollection`, which is a list, and Keelson's jars come first on a node's class path.
