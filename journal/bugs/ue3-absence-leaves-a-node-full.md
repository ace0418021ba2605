# UE3: An absence can leave a node full

**Found by** a tester, which is a model, after 0.4.0. It is narrowed.

**How it showed.** Among 5,001 partitions, a stream with a size limit turned over and changed its leader 47 times while one node was stopped. That node then kept 450 MB of `*.discarded-*` files, in 3 of 3 runs.
In one of them it stayed full until the run ended, 115 s later. With a second node stopped, a publish got 507. The status did not name the files.

**Cause.** A leader remembers 200,000 epochs divided by its node's replicas, from 8 to 1,000 for each partition. Once it has forgotten an absent replica's epoch, its snapshot cannot show that it had that replica's messages, so the replica [keeps its whole log](../discarded-messages.md).
The copy expires by age alone, so a stream with a size limit can take twice its room for up to a week. A full disk used to delete large copies, but [that could lose a saved message](j7-discarded-copy-is-lost.md). This is the cost of that fix, which stays, since the loss was worse.

**Fix.** While a replica is out of reach, each other replica keeps the epoch in which it last reached all of them, and one on each side, until the next absence begins. No message is needed, so a follower that comes to lead has them too.

Kept epochs are followed by forgotten ones, and the last of them then seemed to have all their messages. That is a false proof, on which a replica would discard a rolled-back message and keep no copy. It was already so for the first epoch after a recovery.
So a *mark* now says where it ended: an entry with the same number, the node -2, and that offset. 0.6.0 reads a mark as an epoch that equals no replica's, so no format changes.
A run of 500 forgotten epochs after a mark is also no longer taken for a recovery's jump.

| other option | why not |
|---|---|
| forget nothing while a replica is absent | It has no bound. |
| let busy partitions use the share of idle ones | It does not help where all are busy. |
| take a long gap in the numbers for forgotten epochs | Epochs with no message leave gaps too, so idle partitions would keep more copies. |

**Cost.** Up to four more epochs for each replica that has filled its share, or about 200 bytes. A rolled-back leader is now found out after any number of elections, so its partition then waits for a recovery, as it does after few.

**Left.** The choice of epoch is only in memory, so a restart or a snapshot during the absence loses it. So does a return that is too short for catching up. The status does not name the files.

**Tests.** `RestartRuleTest.replicaThatOnlyMissedManyElectionsKeepsNoCopyOfItsLog` and `lastReplicaReturnsTheMessageAfterManyElections...`, and three in `LeaderEpochsTest`, of which `anAbsentReplicasEpochIsRememberedThoughThisNodeRestartsMeanwhile` is expected to fail.
`lastCopyOfASavedMessageIsKeptOnAFullDiskThoughItsFileIsLarge` shows that a full disk keeps a copy.
