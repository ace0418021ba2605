# K23, E8: A rebuild slows publishes, and no test bounds that

**Found by** a model, which read the changes to the tests.

**How it showed.** While a rack was rebuilt on slow simulated cores, the p99 was 125 to 141 ms, against 61 in 0.5.0.

**Cause.** The more moves ended, the more began, whatever that did to publishes.

**Fix.** The controller [starts the fewest while its publishes are late](../moves-at-once.md#slower-while-publishes-are-late).

**Cost.** That rebuild takes 19 to 21 s, against 11.

**Test.** `ManyFailuresTest.aRackThatStaysAwayIsRebuiltWhilePublishesGoOn`, with its old bound and a new one.
