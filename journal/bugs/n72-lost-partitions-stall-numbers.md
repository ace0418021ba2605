# N72: A recovery that loses added partitions stalls numbered publishes

**Found by** reading.

**How it shows.** A stream grows, and its old partitions log [the new spread](../keyed-numbering.md). The controller is then recovered from a survivor whose metadata lacks the growth. The partitions refuse the old spread, so numbered publishes get "try again".
It takes a survivor whose partitions are ahead of its metadata: any returning node that knew of the growth brings it back.

| option | why not |
|---|---|
| Take the old spread again | A retry of a message that was stored under the new spread would be stored twice. |
| Add the partitions again unasked, as a restore does | A node may yet return with the lost partitions. They would then go to another stream, and their messages' retries be stored twice. Only the operator knows whether one will. |

**Fix.** They are refused only while cleanup is paused. To resume it is the operator's word that no node will return, so a leader whose log has a wider spread then adds the partitions (`LostPartitions`).

A partition remembers every spread that it has had, and the stream gets them all back. So a retry from between two lost growths is sought in its home of that time (`aRetryFromBetweenTwoLostGrowthsIsStoredOnce`).

**What is left.** The wait during the pause, which has no fix. A message is new, or it is the retry of one in a lost partition that will return. The nodes that are up see the same, and to store it would store it twice.
A spread that only one partition knows comes back only once that partition has a leader.

**Tests.** `KeyedPublishTest.numberedPublishesGoOnAfterARecoveryHasLostAddedPartitions`. `numberedPublishesGoOnOnceLostPartitionsAreAddedAgain` shows the remedy during the pause.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.

**In 0.7.0.** [The barrier](../growth-barrier.md) does not help: it cannot tell what a lost partition holds. Messages with no numbers, and subscribers, now close partitions too, so more streams can meet this wait. Those messages themselves go on (`messagesWithNoNumbersGoOnWhileLostPartitionsMayYetReturn`).
