# N72: A recovery that loses added partitions stalls numbered publishes

**Found by** reading.

**How it shows.** A stream grows, and its old partitions log [the new spread](../keyed-numbering.md). The controller is then recovered from a survivor whose metadata lacks the growth. The partitions refuse the old spread, so numbered publishes get "try again".
It takes a survivor whose partitions are ahead of its metadata: any returning node that knew of the growth brings it back.

| option | why not |
|---|---|
| Take the old spread again | A retry of a message that was stored under the new spread would be stored twice. |
| Add the partitions again unasked, as a restore does | A node may yet return with the lost partitions. They would then go to another stream, and their messages' retries be stored twice. Only the operator knows whether one will. |
| **Refuse, and name the remedy** | Chosen. |

**Tests.** `KeyedPublishTest.numberedPublishesGoOnAfterARecoveryHasLostAddedPartitions` is expected to fail. `numberedPublishesGoOnOnceLostPartitionsAreAddedAgain` shows the remedy.
