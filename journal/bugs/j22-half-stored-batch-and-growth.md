# J22: A half-stored batch keeps only each key's order if partitions are added

**Found by** a model, by reading.

**How it showed.** Part of a batch is stored, the stream grows, and the rest is retried. In one partition, a message whose key has moved there follows a later message of another key.

**Cause.** The rest goes to its keys' present partitions.

**Fix.** None. The rest could go to its former partitions, if each number below the highest of the former spread belonged there. But every node would have to decide alike, however the retry is cut, or it would be stored twice. So each device's first publish through a node would need every former partition, for good, and one that is down would stop them all. Each key's order holds, and each message is stored once.

A second design needs only one more partition: a message goes back if its new partition has a later number from the former spread. It is stored there under the present spread's key, so the closed homes' numbers stand, and every node decides alike.

**Given up.** The second design was built in `Survey.place`, in two versions, and undone. Each traded the order between keys for something worse, in the simulator.

| version | result |
|---|---|
| As above | J22's test passed, and so did `RandomKeyedPublishTest` with the order across keys. But a message's home now depends on another partition's log. If a restore cuts that, a resend goes to the key's own partition and is stored twice, as it was for four of six partitions. |
| After a loss, also search each of the key's former partitions | Nothing was doubled. But a former partition whose messages have expired cannot say that it never had the number. So each lost message got `sequence-used`, and could not be sent again, though no batch had been half stored. |

The first is held off by `aBatchThatWasFinishedAfterAGrowthIsStoredOnceThoughItIsSentAgainAfterARestore`, and the second by the test after it.

**Test.** `KeyedPublishTest.aBatchThatIsSavedInPartKeepsItsOrderThoughPartitionsAreAdded` is expected to fail.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). A tester, a model, tried to refute by reading the argument there against a refusal, and could not. The later message is in the log for good, so no answer can put the earlier one before it.

| answer to the rest | what a device that follows the guide does |
|---|---|
| `sequence-reused` | It sends the rest under new numbers. That lies behind the later message as now, and the saved messages that follow it in the batch are doubled. |
| `sequence-used` | The same, or it drops messages that were never stored. |
| `sequence-gap`, 503 | It sends the same batch for ever. |

Only storing the rest in its former partitions keeps the order, and that is the design that was given up above.

**A third design, built and undone.** If a batch is stored strictly in the order of its numbers, a half-stored one is a prefix, and J22's test passes. But each change of partition then costs a commit.
The commit "Try storing a keyed batch strictly in order" has it. In the simulator, with 20 keys over six partitions:

| messages | side by side | in order |
|---|---|---|
| 40 | 7 ms | 93 ms |
| 1,000 | 11 ms | 2.3 s |
| 10,000 | 12 ms | 23 s |

That breaks the plain use for which batches exist. To order only short batches would leave the bug, and add a case.

**The former partitions, once more.** Both failures above would go if the rest had a producer key of its own there, since that is empty unless a batch was half stored. This was not built. By reading, it has a worse fault:
a key's earlier message is written to its former partition after the growth, while its next goes to the new one. A reader that has finished the former partition, as `KeyOrder` does for MQTT, then gets one key's messages out of order.

So the rest can go to its present partition, to another, or nowhere, and each breaks an order. Only a transaction around each keyed batch would avoid that, and it hides nothing from readers of uncommitted messages.

**What avoids it.** If the number of partitions is multiplied, no key moves to a partition that existed before (`aBatchThatIsSavedInPartKeepsItsOrderIfThePartitionsAreMultiplied`).

## In 0.7.0

**Fix.** The growth is refused, since no answer to the retry helps. Before a growth to other than a multiple, `GrowthCheck` asks each partition whether a device's last batch there went side by side with others. The refusal names the multiples. [The design](../growth-barrier.md#refusing-a-growth) has the options.

**Cost.** Such a stream grows only to multiples, until those devices are forgotten or send single messages. A stream with any device grows to another number only while all its partitions answer.

**What is left.** A first such batch that is stored in part between the check and the growth, or whose device has left memory.

**Tests.** `aStreamWithABatchThatIsSavedInPartGrowsOnlyToAMultiple` passes. The former test is now `aFirstBatchThatIsSavedInPartJustAsPartitionsAreAddedKeepsItsOrder`, and is still expected to fail.
