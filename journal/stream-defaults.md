# Defaults for new streams

**The problem.** A model that tried 0.5.0 as a platform lead had to script a change for each of 2,000 streams, and catch each one that a client made afterwards.

| choice | instead of | because |
|---|---|---|
| The controller copies the defaults into a stream as it creates it. | a stream that looks them up, as in Kafka | One command could then delete from every stream. The guards against keeping less, a recovery's pause and a merge all work on one stream's settings. |
| They are one value in the metadata. | a new kind of change | Snapshots, backups, restores and merges already carry values. |
| A setting that is reset takes the cluster's default, if the stream had the setting. | Keelson's own default | MirrorMaker, and Kafka's older AlterConfigs, reset all that they did not set. A default of 90 days would have become 7 at their next round. |
| A reset keeps as much as before, or as much as Keelson's own default. | always the cluster's | The command's question, `If-Match` and the order of commands judge a reset without the defaults, and stay right. |
| A deleted stream is made again on first use only if the defaults, at its deletion, kept as much. | comparing with 7 days | With a default of 90 days, no deleted stream could have come back on first use. |

From 0.7.0 [a reset takes no default, and never keeps less](bugs/df1-reset-deletes.md), which replaces the third and fourth rows.

The price is that Kafka's tools show a copied default as the topic's own setting. Only this design was built, and it was not timed: it adds nothing to a publish.
