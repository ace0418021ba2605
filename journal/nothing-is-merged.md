# Nothing that returns is merged into live state

**The problem.** Eight known issues had one cause. To put a returning message, retained value, session or name back into live state, a node must know all that has happened since: every retry, removal and ended session.
Disks can return at any time, so that memory has no bound. Each fix had a bound, and so left a wrong answer.

| mechanism | its wrong answers | now |
|---|---|---|
| `recover --append` | J20, TN6, OP5b, TQ7: messages twice | Removed. The operator publishes again what is wanted. |
| retaining from a returned stream | TO3, TO4: the wrong value retained | Removed. Retained messages go back with a recovery, and its plan says so. That narrows a promise, and repairs nothing. 0.7.0 takes back [those that offsets prove newer](bugs/le20-recovery-keeps-older-retained.md). |
| adopting MQTT's state at any time | TF3: an ended session came back | Only while cleanup is paused. |
| giving a returning stream its name back | J17: a reader skipped messages | The returning stream is always the one that is renamed. |

The main code lost about 1,100 lines.

## Publishing again

`keelson tail | keelson publish` loses keys, headers, times and tombstones, and splits a value at each line break. So `publish` got `--from-json`, which takes what `tail --json` prints, in about 30 lines.
It has no memory of its own: `--producer-id` already makes a second run harmless. It leaves out headers that begin with `keelson-`, since a node refuses those from a client. So a republished message no longer names its first sender.

## MQTT's state

The plan assumed that no tombstone goes while cleanup is paused. That was wrong: the pause left out Keelson's own topics, and a clean start gets in during it, so a session could still end and be forgotten.
A `__mqtt` that was made during the pause now keeps its tombstones, and only such a topic adopts. After a second recovery of the controller in one pause it no longer counts as such, so nothing is adopted.
To adopt nothing at all would have been simpler, but loses every session whenever a survivor's metadata lacks the topic.

## An append that 0.5.0 began

| option | why not |
|---|---|
| Keep the appender until the level is raised | The mechanism would stay, with its bugs. |
| Refuse to start | A node that 0.5.0's peers need stays down, and older folders must open. |
| **Leave it, and say so** | Chosen. |

The returned stream is deleted only when every partition's ledger says that all was appended, so a node of 0.5.0 cannot delete it early. The status names each partition's offset. More returning messages wait in their files until the stream is deleted,
since a node of 0.5.0 may still finish and delete it. A new controller refuses a new order. It has to use a verdict that 0.5.0 knows, and takes the one that says to upgrade the other nodes.

Five real nodes of 0.5.0 were killed three seconds into an append of 30,000 messages, and started as 0.6.0. The status gave offsets 5,576 and 0. The guide's commands, each run twice from those offsets, left all 30,000 in the stream.
482 were there twice: the chunk that 0.5.0 had appended and not yet recorded, of which the status warns.
