# TU3: A `stream restore` that was given up revives its stream later

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A node lost the bucket in the middle of a restore. The stream was restored through another node, got more messages, and was deleted again. When the first node's bucket worked, the stream came back unasked, without those messages.

**Cause.** An order was retried for ever, and its command rested on no version.

**Fix.** The command is refused if the stream has been restored ([TZ4](tz4-stale-restore-by-another-name.md)), or its new name used, since the order began. And the order lapses once nobody has repeated it for 30 s.

**Cost.** A restore must be asked for again if its new name was used meanwhile, or after thousands of other commands.

**Test.** `DeletedStreamTest.aPlanFromBeforeItsLastLifeIsNotCarriedOut` and `aRestoreThatNobodyAsksForAnyMoreIsGivenUp`.
