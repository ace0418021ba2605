# PA1 and PA2: A slow consumer never gets its backlog, or gets it in small pieces

**Found by** a tester, which is a model.

**How it showed.** A Java consumer took 1.5 s a poll, and read a live partition and one with a backlog on disk. In 30 s it got 300 live messages and 0 of the 2,905 that waited.
With no live partition, it got 189 KiB of the 1,024 that it asked for, whenever anyone published to that node.

**Cause.** A fetch was answered as soon as any partition had a message. A read from disk then waited for the next fetch, and was let go after a second. And the pace cuts a read to about 190 KiB. Only consumers that came back at once had several gathered.

**Fix.** `DiskWait` has three rules.

| rule | without it |
|---|---|
| A fetch waits for the reads that it began, and reads on until it is full, for up to half the consumer's last pause and 0.5 s. | Answers are small. |
| Once a consumer has come back after over a second, its batches are kept while the node has memory to spare. | A read of over 0.5 s, as from a bucket, is never delivered. |
| Each time that they cannot be kept, the wait doubles, up to 8 s, until batches from disk have been sent. | The same, on a node that is short of memory. |

In the same 30 s Java now gets 1,924 messages of the backlog, kafka-python 1,924 and kafkajs 962, each with all the live ones. A fetch of 1,024 KiB gets 949.

**Not chosen.** A fixed wait for those who pause for over 0.5 s would leave a consumer that pauses for 0.3 s with small answers. To keep every consumer's batches would hold memory for those that never return.

**What is left.** On a disk whose reads take over 0.5 s, an answer has only one paced read, of about 190 KiB. If memory stays short and each read takes over 8 s, a slow consumer with a live partition still gets no backlog.
An HTTP read and an MQTT feed each wait for their own read of one partition, and keep what it gives, so they did not have the fault.

**Tests.** `SlowConsumerTest`.
## The rest

Once the wait has reached its 8 s, the batches of a read that still missed it are kept though memory is short, for twice the consumer's last pause and at most five minutes.
Only reads of over 4 s take the wait that far, so a client cannot bring this about. **Cost.** Such a consumer holds one paced read for each partition while others wait for memory.
**Test.** `backlogArrivesThoughMemoryIsShortAndEachReadTakesLongerThanAnyFetchWaits`.
