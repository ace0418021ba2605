# KC3 and KC5: A consumer gets nothing from a partition that is a little further away

**Found by** a model, testing 0.6.0.

**How it showed.** With nodes 12 ms apart, kafkajs read 2 of 6,000 messages of a partition in a minute, with no error. Java with `client.rack` got 67 of a backlog of 100,000.

**Cause.** Few fetches wait for a slow round. One that did began the read, and was answered by a quicker partition. The read ended during a fetch that did not wait, and was thrown away as unconfirmed.
It is [PA1's](pa1-slow-consumer-never-gets-its-backlog.md) kind.

**Fix.** A confirmation is needed for the high watermark, and not for saved batches. So reading no longer depends on it.

| rule | without it |
|---|---|
| What has been read is held for the next fetch that confirms its partition. Held batches take no room from the others. | the bug |
| Reads from a disk or another node go on between confirmations, up to 2 MiB a session, while memory is plentiful. | A far backlog gets one read for each fetch that waits. |
| A cursor that cannot use its turn keeps its place in line. | Its turn can always fall in a fetch that does not confirm it. |
| Only a fetch that could wait for slow rounds puts the next one off. | A round of about 20 ms can put it off for ever. |
| The longest wait for a round doubles with each slow one in a row, from 1 s to 8 s. | A round that always takes over a second is never waited for. |

The last four were reasoned, and none was run without the others. Held batches are let go once their round is a second overdue.

**Wrong guess.** I first let a held read stop where a prompt consumer's does, at 256 KiB. One far backlog then gave 60 messages of 100 in 20 s. It now fills the client's limit.

**Result.** In 30 s kafkajs read 2,928 to 2,990 of each partition's 3,000. Java had all of its backlog in 29 s.

**Cost.** A far partition's messages still wait for a fetch that confirms them: ten times its extra delay, which was 0.7 s at 24 ms. A session may hold 2 MiB more.

**Tests.** `UnequalPartitionsTest` gives each partition its own delay of rounds, disk and bucket. `GatewayTest.consumerKeepsUpWithFarLeadersBesideItsGatewaysOwnPartition`.
