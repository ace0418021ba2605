# TO4: A prompt append outruns the return of a retained message

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** Beside a returned stream of 200 partitions, the older value stayed.

**Cause.** Five returned partitions were read each second, and the append deleted the stream first.

**Fix.** All are read in one go, whenever the metadata changes. The append still does not wait for that.

**Tried, and not kept.** Two prototypes passed the test below. To read the origin once it has been appended to has every keeper read that whole stream at each election, for good.
To return `__mqtt`'s own records makes the append irrelevant, but is unfinished: see [TO3](to3-returned-copy-replaces-newer.md).

**Test.** `MqttMergeTest.retainedMessageReturnsThoughItIsAppendedWhileItsKeeperIsDown` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.
