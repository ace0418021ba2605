# TZ1: A restore under another name is refused if a namesake changes

**Found by** a tester, a model, after 0.4.0.

**How it showed.** `stream restore t --as old` was refused if anyone made or altered the new `t` meanwhile.

**Cause.** The fix of [TU3](tu3-abandoned-restore-returns.md) made the former name a target of the command.

**Fix.** The stream's id has taken its place: see [TZ4](tz4-stale-restore-by-another-name.md).

**Cost.** None.

**Test.** `DeletedStreamTest.aNamesakeThatIsMadeMeanwhileDoesNotHinderARestoreUnderAnotherName`.
