# DF1, DF2, DF3, OT2, OT7: Streams deleted by a rule that nobody chose

**Found by** models that tested 0.6.0, on real processes and by reading.

**How it showed.**

- MirrorMaker's copies followed a lowered default, and `/v1/defaults` did not ask (DF1).
- After a recovery of the controller, new streams deleted by the old, shorter default (DF2). So did a paused stream, once its retention was reset (OT2).
- Under a default of `compact`, `defaults set --retention 5s` did not ask (OT7), and a dead-letter stream was compacted (DF3).

**Cause.** A reset, a default and a recovered setting were each taken for an operator's word. And the guards judged a set of settings as a whole, so they missed a value that the policy left unused.

**Fix.** Each setting now knows which of two values keeps more (`TopicSetting.keepsAsMuch`).

- A reset goes to Keelson's own default. It leaves a value that keeps more, or that is the cluster's default. It ends no pause.
- A stream that is made during the pause is paused in each setting that its creator left out.
- A value that ends a pause is compared with what is in force, and so needs `If-Match`.
- Defaults that keep less in any setting need `--yes` or `If-Match`.
- A stream that is made for dead letters gets no default policy.

| option | why not |
|---|---|
| refuse a reset that would keep less | MirrorMaker repeats it for ever, and the older AlterConfigs resets all that it does not name. |
| take the cluster's default where it keeps more | A default would still reach old streams, and "more" has no meaning for a size limit or a codec. |
| always go to Keelson's own default | MirrorMaker would take a default of 8 MB for each message away from its new copies, and then fail. |
| refuse `cleanup.policy` as a default | It removes a feature to mend one kind of stream. |

The commands and `PATCH` leave such a reset out of what they send, since a controller of 0.6.0 would carry it out.

**Tests.** `StreamDefaultsTest`, `DefaultsRoutesTest`, `DeletingCommandsTest`, and `HistoryTest.aResetEndsNoPauseAndANewStreamDoesNotDeleteByARecoveredDefault`.

**Cost.** A tool must give a value to shorten a retention or to end compaction. New streams keep everything until cleanup is resumed, and each takes one more value in the metadata.
