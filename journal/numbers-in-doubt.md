# Numbers that a partition cannot judge

**The problem.** A partition that has dropped a producer from memory, and lost its messages to retention, compaction or a recovery, cannot tell a retry from a new message. Release 0.5.0 stored it, so that no innocent message was refused.
The rule is now to refuse or wait. Producers leave memory only where a node or a partition is over half full of them, so most clusters never meet these cases. All of this was run only in the simulator.

## TL1: a forgotten number, after a loss or beside a partition that is down

After a loss, a number that a partition lacks was always taken for a lost one. If that partition may have forgotten the device, and another has a later number, it now gets `sequence-used`.
The answer's `next` stops at the first number of the request that can still be stored. The rest of a half-stored batch is still stored, if the partition with the highest number can say that the batch is unfinished.
If that partition is itself unheard since the loss it cannot, and a message that was never acknowledged gets `sequence-used`. The guide says what to do with one.

Only a request's first unsaved number is checked. A lost message is recent, so what follows it cannot have been forgotten, unless the survivor was over a day behind.

While a partition is down, a number whose own partition may have forgotten the device gets 503. That includes a new device's first message, where messages expire. Where they are only compacted, the filter of dropped devices spares it.

## N71: counts that are only bounds

A sum of upper bounds can prove a hole, and was also taken to prove that there is none. A new question gives each partition's lower bound, and a device is told to send again unless those add up.
In a compacted stream, so is one that resends from beyond the first possible hole.

The danger is a device that is told for ever. Only a write to a cut partition ends the doubt on every node. So a device that no cut partition knows is told only when it next writes to one.
And a node that has told a device lets it pass once it has seen any earlier number, since behind a load balancer it may never see the first.
A lower bound from the log would be tighter, but would read up to 256 MiB for each device and partition just after a restore.

## J21: LogAppendTime

The whole log is searched. The pass fills the same filter as one for devices, so only the first long-lived newcomer of a term waits, and those that really left memory. A bound from the ID's date was not used, since it trusts the clocks again.
A stream that is changed to `CreateTime` between a batch and its retry, a day later, is searched by the client's time.

## CO10: compaction below level 6

No offset says how far a log was compacted before level 6, and clusters at level 6 have migrated already. But a stream's `linksProducerKeys` is false exactly if it was made below level 6, so all that is compacted in such a stream counts as unmarked.

| option | why not |
|---|---|
| Treat the producer as wholly forgotten | Retries of retained batches, which are recognized today, would be stored again. |
| `sequence-used` for the numbers that it may have used | A new message gets that after a 503, and its device takes it for a retry and drops it. |
| Recognize retries, and answer any later number with "expects 0" | Number 0 is then called reused, and the device goes round in a circle. |
| The same, and the leader remembers whom it has told | A new leader answers `sequence-used` to the renumbered message. |
| **The same, and a command gives the device a row that expects 0** | Chosen. It needs level 7. |

A keyed device needs no command: its partition says that it may have forgotten later numbers, as for TL1. Kafka's clients are left as they were. One that is told to begin at 0 sends the batch again by itself, so the refusal would change nothing, and librdkafka can fail a batch over it.
The simulator's checker lets no producer go back to 0 past a retained batch, which level 6 already allows. So the test goes through the front door, and checks the answers itself.

## What stays

- **J13** and **N72** are refusals that store nothing and name the way forward. They are now stated limits, and their tests assert the refusal.
- **J22** has no useful refusal. The messages that were refused would be sent again under new numbers, and then lie behind the later ones just as they do now. And a 409 names one number,
  so a device would also send again the later messages of its batch that are saved already. That trades the order between two keys for duplicates. A 503 would never end. It was not built.
- **J14** needs every partition's answer for each connection's first message, and a wait for any that is down. That stops devices with one key whenever any partition is down, to catch a device's own mistake that loses nothing. It was not built again.

## Questions

The front door calls `Partitions.ask` with a `ProducerQuestion`, and gets a `ProducerAnswer`. The leader answers it apart from the rule for sequences. Only `QuestionCodec` knows how they travel: as a batch without records, whose epoch is a code, and as an `Outcome`.
Nodes of 0.5.0 ask and answer so, and a rolling upgrade needs both directions. A question also needs a publish's forwarding, ReadIndex, search of the log and closing of earlier homes, so a second path on the wire would repeat all of those.

A node of 0.5.0 answers a question that it does not know with the next number, so N71 is fixed only once the leaders are upgraded. The first version believed that number, which would have hidden even proven losses during an upgrade. It is now capped by the upper bound. Later questions wait for level 7.
Three real nodes of 0.5.0 were upgraded one at a time. At each step, keyed devices published, retried and skipped numbers through random nodes, and a partition was added. Each of 972 messages was stored once.

The chaos run showed two things after a restore, the second of which is open (RO1). A device with one key was sent back to 0 of its 969 messages. The repeats are compared one at a time, which took 20 to 80 s on starved cores.
And where the stream had grown in the last minute, the bucket had later messages of a key's new partition than of its old one. The stream grew once more before the lost ones were sent again. So they went to the newest home, which had not passed them, and followed those. With no second growth they go back to their old partition.
`Survey.placeAfterLoss` could prefer a home that is older than the one that has passed the number. That was not tried.

[J22](bugs/j22-half-stored-batch-and-growth.md), [J14](bugs/j14-number-reused-with-another-key.md), [VR2](bugs/vr1-forgotten-end-of-a-batch.md) and [VS1](bugs/vs1-last-request-forgotten.md) were tried once more. Their pages have the results.
