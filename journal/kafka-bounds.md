# Bounding what clients can cost

## Requests that are partly here

A node must bound the parts of requests that it holds, yet must hold a whole request before it can
free any. These were reasoned about, and only the last was built:

- *Reserve a request's length when its first bytes come.* No deadlock, but four bytes from a stranger
  reserve 16 MiB.
- *Close the stalest connection when over the limit.* A hundred honest producers with large batches
  would evict each other, and none might finish.
- *Count the bytes that have come.* Over the limit, large requests stop being read, except for two
  "finishers". Requests of up to 8 KiB always go on, so devices never wait behind large batches.

The first version of that was wrong. A finisher gave up its place when its request was whole, even if
the request then had to wait because the streams were congested, so every large request was read in
turn. We saw it on rereading the code, and then in a test: 30 requests of 1 MB against a limit of
4 MiB held 29 MB. Now no finisher is chosen while a whole large request is waiting, and the test
(`ConnectionTest`) holds the peak under three times the limit; buffers grow by doubling.

An idle connection holds no buffer. 10,000 of them, each after one request, added 1,366 bytes of heap
apiece (`jcmd GC.class_histogram` before and after), and no CPU time that we could see.

## Compressed batches

Every record is parsed before it is stored, because one malformed batch would stop every consumer of
its stream. The loop unpacks at most 256 KiB in a cycle; beyond that a batch goes to a worker, and its
connection waits so that order is kept. Snappy's stream allocates the length that a block claims, so
we check the claim against the block's size first.

## Equal keys

The tables described here have since been [replaced](request-cost.md).

Kafka's message classes keep topics in hash tables with linear probing. We knew that equal names cost
quadratic time there, and had rationed a publish's fields for that. But such a table grows by removing
its entries one at a time, and each removal reseats the rest of their run, so the cost is cubic. We
found out by trying to time the quadratic case: two OffsetForLeaderEpoch requests, of 10,000 and 99,000
empty names, were stopped after ten minutes. The fuzzer's inputs are too short to show it.

Honest clients could meet it too. An answer about a topic that was asked for by ID may have no name,
so deleting 15,000 topics by ID, or describing as many unknown IDs, had not ended after a minute.
Those tables are now sized before they are filled, and the reader refuses a publish, and five other
kinds of request, that keeps repeating names (`RepeatedKeysTest`).

That does not stop an attacker, who can choose distinct names that collide, or repeat the keys that the reader
does not watch: CreateTopics and IncrementalAlterConfigs repeat the names of settings honestly, and
partition numbers look like any other. These were only reasoned about: a limit of 1,000 names would
refuse honest consumers and still allow requests of a good part of a second, one after another; and
decoding off the loop would only move the stall to the workers. It needs tables that are not Kafka's,
and quotas. [The security page](../docs/security.md#not-provided) says so.

## Fuzzing

    bin/fuzz kafka.RequestFuzzTest 600

The target fails on an unexpected exception, 32 MiB allocated for one input, a buffer or a count
left over after the connection closes, or a stored batch that Kafka's own reader rejects. It covers
the topic APIs, and inputs of up to 4 KiB; it does not cover the group or sign-in APIs.

The first attempt failed after 11 inputs, on the allocation limit. That was Jazzer rewriting classes as
they loaded, so an input that passes the limit is now run a second time. Then: 6,530,267 inputs in
601 s on one core, and no finding. Again at commit 2407086, after the change to finishers: 8,173,755
inputs, 6,409 edges covered, and no finding.

## How a request and a session are weighed

| what | limit | beyond it | the status warns |
|---|---|---|---|
| a request's weight | 3.75% of `--memory` (24 MiB): 96 bytes for each field, and 128 plus twice the length for each name or array of bytes other than batches | the same | |
| partitions in a node's fetch sessions, each at its largest | one for each 5,000 bytes of `--memory`, and 200,000 at most. With `--security`, one user's may take four times what is left free, or an eighth of it for partitions that the user cannot read. | a session of over 256 loses its connection; beyond a quarter more, so does one of over four | no |
| one user's groups in a partition, with `--security` | four times what is left free, and so four fifths at most. A group counts for the user who first wrote to it. | the same | |
| work on a group of over 16 KiB | for each user and partition, in a second: 20 MB to save or send in rebalances; and 20 MB to describe or fetch, for which a request waits up to 2 s, or 5 MB to go through to delete offsets or change protocol | `COORDINATOR_LOAD_IN_PROGRESS`; for a sync, `REBALANCE_IN_PROGRESS` | |
| the topics in a classic member's subscription, where the coordinator must read it | 50,000. Names of over 255 characters are left out, and a rack is cut to that. | the group cannot use the consumer protocol | |
| requests and answers in progress | for each partition, as much as a group may hold; for a node, twice that | `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry | |
