# N72: A recovery that loses added partitions stalls numbered publishes

**Found by** reading.

**How it shows.** A stream grows, and its old partitions log [the new spread](../keyed-numbering.md). The controller is then recovered from a survivor whose metadata lacks the growth. The partitions refuse the old spread, so numbered publishes get "try again".
It takes a survivor whose partitions are ahead of its metadata: any returning node that knew of the growth brings it back.

| option | why not |
|---|---|
| Take the old spread again | A retry of a message that was stored under the new spread would be stored twice. |
| Add the partitions again unasked, as a restore does | A node may yet return with the lost partitions. They would then go to another stream, and their messages' retries be stored twice. Only the operator knows whether one will. |

**Fix.** They are refused only while cleanup is paused. To resume it is the operator's word that no node will return, so a leader whose log has a wider spread then adds the partitions (`LostPartitions`).

**What is left.** If two growths were lost, only the last is made again, and a retry from between them can be stored twice.

**Tests.** `KeyedPublishTest.numberedPublishesGoOnAfterARecoveryHasLostAddedPartitions`. `numberedPublishesGoOnOnceLostPartitionsAreAddedAgain` shows the remedy during the pause.
