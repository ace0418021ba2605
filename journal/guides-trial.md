# Following the guides

**The problem.** Many features had each added a section to the operations guide, in the order of their arrival. The guarantees had seventeen
exceptions in one list, so that a lost message stood beside a late expiry.

**The trial.** A fresh clone ran the README's commands. The release archive was then installed as the guide says, as four secured nodes under an
unprivileged user, on one machine and without systemd. They went through a lost disk, a drain, a removal, a restart, a lost majority and `recover --restored`.
MirrorMaker 2 copied a secured cluster into a second one.

| stumble | mended by |
|---|---|
| A sick node answered `keelson status` with `unknown`, even when other addresses were given. One rule decided both readiness and whether a node may judge the cluster. | Two rules. A sick node is late by milliseconds, and the status waits 3 s for its answers. |
| A sick node would have raised `KeelsonNodeIsDown`, which says that it is cut off. | An alert of its own. It adds up the last ten minutes, since a node that relapses is never sick for long. |
| The guide ran `keelson secure` before anything had put `keelson` on the path, and seemed to want all of `secrets/` on every node. | The steps, in order. |
| After the guide's `stream create --partitions 4`, `keelson publish` needs `--partition`. | An example. |
| With only `--read`, MirrorMaker copied the messages but not the settings. The backup of a stream with 30 days of retention kept 7, and only MirrorMaker's log said so. | The guide grants `DESCRIBE_CONFIGS`. Adding it to `--read` was the other option, and would have made that option differ from `kafka-acls --consumer`. |

**One page or two.** A separate page for incidents was the first plan. It would have broken the links in alerts and log messages, and a reader who searches for
a word wants one page. So the guide has a table of contents, and a table from each status and alert to its section.
