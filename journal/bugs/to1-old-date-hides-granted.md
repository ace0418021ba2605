# TO1: One old date hides what followed a grant

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A grant was made at level 5, and the level was raised. The device got 0 of 20 commands.

**Cause.** The search went back from the milestone only until it met an old date.

**Fix.** It begins at the first batch that is dated since the denial, unless that is over a minute in the future. A date that is ahead by less can replay that much.

**Given up.** That replay. Two fixes were tried, and each ended it but lost a message that a cut-off leader had stored after the grant:

- To begin at the milestone lost it with all clocks right.
- To distrust every date in the future lost it if its own clock was 30 s fast and an old date followed.

Such a leader's log is the same whether the batch came before the grant or after it, so the search errs towards a replay. `aGrantReplaysNoOldCommandsThoughOneIsDatedOnlySecondsAhead` is expected to fail.

**Test.** `MqttRightsTest.anOldDateHidesNothingThatALeaderStoredBeforeItHeardOfTheGrant`.
