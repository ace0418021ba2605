# QU5: Dead letters let a user read and write streams without the right

One model suspected it from reading, and another showed it on a real node. No release had it.

**Seen.** A user had `ALTER_CONFIGS` on a group, and a dead-letter stream of her own. She turned copies on and named that stream, and then read a job of a stream that she had no right to. She could also name anyone else's dead-letter stream.

**Cause.** A partition's leader writes the letters, with no user's rights. As in Kafka's KIP-1191, the only guards were the prefix `dlq.` and the target's consent, which is to all groups alike.

**Fix.** Naming the stream needs `WRITE` on it. And the settings record who last set the stream or the copies. A leader copies a job only while that user may read the job's stream, and otherwise the letters wait, and the status says why.

**The price.** If that user is deleted, letters with copies wait until someone sets them again. A letter with no copy needs no right to read, so its headers still show the stream's name and the job's offset.

| not chosen | why |
|---|---|
| check `READ` when the setting is changed | Settings can be given before the group exists, and it may take from another stream later. |
| write the letter without its copy | The job would be given up with no copy, though one was asked for. |
| check both rights for every letter | Deleting an operator's account would hold up every queue that they had set up. |

**Tests.** `SecureQueueIT.deadLettersLendNoRightsToWhoeverSetsThem` and `QueueRoutesTest.namingADeadLetterStreamNeedsTheRightToWriteIt`.
