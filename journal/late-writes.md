# Late writes: judge the commit, and not the write

## The problem

Before KIP-890 a producer's transactions share an epoch. A batch of an aborted transaction that arrives late has the bytes of the next one's own ([TX4](bugs/tx4-late-batch-joins-the-next.md), [UI2](bugs/ui2-kafkajs-aborted-message-committed.md)).
Release 0.5.0 refused each connection's first write after an abort, and took a repeat for a sign of life. That hung librdkafka 1.x and kafka-python, and made kafkajs drop messages. Each got an exemption, and each exemption reopened the hole.

## The options

Only the last was built. The others were reasoned about.

| option | why not |
|---|---|
| End the epoch at every abort. | Only librdkafka 2 survives it. Others would need a new producer after each abort. |
| End it if the aborted transaction had added a partition and not written there. | That is plain use in Java and librdkafka: send, then abort. And it misses a second batch to a partition that has had its first. |
| End it unless each connection answers a TCP probe. | A proxy answers for its client. |
| Close the producer's connections at the abort, or at their next write. | To a client this is the same retriable error, with the same hangs. |
| Refuse what has waited in a paused node. | It misses a cut between the client and the node. |
| **Store the write, and refuse the commit if the write may be late.** | |

## The rule

A write is a *suspect* unless its connection had a handshake, or wrote to a transaction that committed, after the abort (`ProducerConnection`). Two facts about clients then settle it (`Writers`):

1. A client aborts only when each write is answered or its connection is closed. So a connection has late writes or new ones, never both.
2. A client commits only when it has written to each participant that it added.

So a suspect is the transaction's own if no other connection wrote to that participant. With no fault that always holds, and no client sees an error. A late request to add could break the second fact, so two adding connections also refuse the commit.

kafkajs breaks the first fact. But it has one gateway, and looks up its coordinator before each request. It is told to begin each transaction at that gateway, and to send its offsets there. A late write on that connection is then read while no transaction is open, and a suspect on any other refuses the commit.

## Costs

The first transaction after an abort asks its coordinator twice for each write, and saves one flag. Before, it waited for the client's back-off. Other transactions, and all commits, take the same rounds as before.
The writers are kept in memory, so a new coordinator refuses to commit a transaction with that flag.

## What is left

- A transaction that adds a partition, writes nothing there and commits can still take in a late batch. It sends the same bytes as "send, abort, send, commit" with no fault, so only a refusal could tell them apart.
  Four tests of 0.5.0 had that shape. They now write a batch or an offset of their own, as the listed clients do.
- A coordinator of 0.5.0 does not know the rule, and a new node no longer has the old one. During an upgrade only the look at the socket and the comparison of duplicates guard such a write.
- kafkajs goes on retrying a send that its program has not awaited. After a pause it sent such a batch again, 0.3 s after the abort and inside the next transaction, in 5 of 60 producers. A proxy's record showed that. No node can tell it from a new send.

## On real processes

Three nodes, with no fault: kafkajs 2.2.4, librdkafka 1.9.2 and 2.0.2, and Java 3.9.1 each ran 150 transactions over six partitions, with offsets in half. Over half were aborted, with no flush. None saw an error, and readers got just what was committed.
All but librdkafka 1.9.2 did 60 more, as did Java 4.4, beside two nodes of 0.5.0 and then one. kafka-python was not run.

A proxy held librdkafka 1.9.2's batch across an abort: its next commit was refused, and the one after succeeded. A node was paused for 12 s under 30 kafkajs producers that awaited their sends: no aborted message was read.
