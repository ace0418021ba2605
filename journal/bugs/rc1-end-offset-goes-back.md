# RC1, EO1: `endOffset` goes back

**Found by** the hour of chaos of 0.6.0, and traced by a model that tested that release.

**How it showed.** Beside an open transaction, pages said 3, 8 and 3 as the leader changed.

**Cause.** A leader with no lease on its oldest transaction put the log's end where the stable offset belongs. So did a 416, and the empty batch that stands for a recovery's jump.

**Fix.** A read says whether its end is known. A page waits until it is, which after a change of leader is one round trip to the coordinator. A 416 asks for the end as `from=end` does.
To give the stable offset all the same could leave out a commit that has been acknowledged. To leave `endOffset` out would break every client that compares it.

**Test.** `ReadRoutesTest.noAnswerPutsTheEndBeyondAnOpenTransaction`.

**Cost.** While a transaction of over 15 s is open and its coordinator is down, the partition's pages get 503. Events, MQTT and Kafka's consumers still get the earlier messages.
