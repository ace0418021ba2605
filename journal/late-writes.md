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

## The repeat came back

At first the rule replaced the repeat altogether. A tester, a model, found that this lost two things.

- It let in a late write that 0.5.0 kept out: in a transaction that writes nothing to a partition that it has added, and under a coordinator of 0.5.0.
- It made a slow disk an event. Real producers aborted four transactions in ten, while disks were slowed and frozen and a node was restarted. Fourteen sound commits were refused in 130 s, twelve of them Java 3.9's and Spring's.

So a suspect must be repeated on its connection (`RefusedWrites`), unless its client cannot bear that. Java and kafka-python close a connection at a timeout, so their repeat is proof, and they have no suspects.
Below level 7 only those whom 0.5.0 spared are spared. The coordinator also saves the writers. The same run then had one refused commit, of kafkajs. Java 3.9 again pays one back-off for each abort, and did a third fewer transactions there.

Two other ideas were only reasoned about. To close a suspect's connection keeps out any number of copies, but a coordinator of 0.5.0 does not date its abort, so no new handshake would do.
To ask at the commit whether the suspect's connection is still open costs a round, and a proxy hides the answer.

## Costs

A transaction with suspects asks its coordinator twice for each of them. Other transactions, and all commits, take the same rounds as before.
The writers are saved for that transaction, and for any other with a suspect, so that a new coordinator can judge the commit.

## What is left

- A client that is spared the repeat can still commit a late write, in a transaction that adds a partition and writes nothing there. That has the bytes of "send, abort, send, commit" with no fault.
  In the listed clients it takes a commit after a failed send. For librdkafka 1.x, 0.5.0 kept one copy out, and hung about one abort in 45.
- kafkajs goes on retrying a send that its program has not awaited. After a pause it sent such a batch again, 0.3 s after the abort and inside the next transaction, in 5 of 60 producers. A proxy's record showed that. No node can tell it from a new send.

## On real processes

Three nodes, with no fault: kafkajs 2.2.4, librdkafka 1.9.2 and 2.0.2, and Java 3.9.1 each ran 150 transactions over six partitions, with offsets in half. Over half were aborted, with no flush. None saw an error, and readers got just what was committed.
All but librdkafka 1.9.2 did 60 more, as did Java 4.4, beside two nodes of 0.5.0 and then one.

A proxy held librdkafka 1.9.2's batch across an abort: its next commit was refused, and the one after succeeded. A node was paused for 12 s under 30 kafkajs producers that awaited their sends: no aborted message was read.

## The rules for each request

| request | rule | what the client sees |
|---|---|---|
| a batch or an offset, after an abort | If it may be from before the abort, it must be repeated on its connection. That settles it for Java, and for kafka-python's batches. | One retriable error, and so one back-off. kafkajs's and librdkafka 1.x's batches and kafka-python's offsets get none, since those clients can drop the write or hang. |
| the commit, if such a write is not settled | No other connection may have written to that partition or group. kafkajs must have used the connection that began the transaction. | `UNKNOWN_PRODUCER_ID`, and a line in the coordinator's log. Abort and go on. In kafkajs and kafka-python, make a new producer. |
| a commit or an abort | It must come on the transaction's own connection, or on one whose ApiVersions or search for the coordinator came after the transaction began. | The connection is closed, and the client repeats the request on a new one. |
| InitProducerId | It must follow an answer that is newer than the producer it would fence. | A retriable error |
