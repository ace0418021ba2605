# TO1: One old date hides what followed a grant

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A grant was made at level 5, and the level was raised. The device got 0 of 20 commands.

**Cause.** The search went back from the milestone only until it met an old date.

**Fix.** It begins at the first batch that is dated since the denial, unless that is over a minute in the future. A date that is ahead by less can replay that much.

**Test.** `MqttRightsTest.anOldDateHidesNothingThatALeaderStoredBeforeItHeardOfTheGrant`.
