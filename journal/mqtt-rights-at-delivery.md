# MQTT's rights are those at delivery

**The problem.** In 0.5.0 a subscription had cursors only in the streams that its user could read. When a rule opened another, the session had to find where the grant fell in that stream.
No offset says so: a leader that is cut off from the controller goes on storing. The search used producers' timestamps and eight milestones for each partition, and every fix traded a replay for a loss
([TI3](bugs/ti3-grant-goes-by-timestamps.md), [TO1](bugs/to1-old-date-hides-granted.md), [TO8](bugs/to8-unseen-range-never-ends.md), [TW3](bugs/tw3-recovery-replays-to-new-worker.md)).

**The decision.** Remove the question. A lasting or shared subscription has a cursor in every partition that its filter can match, whatever rights do later, and each message is judged as it is sent.
So that a device cannot make a node read every stream, such a subscription needs a rule for all that it can match. Every start now follows from the metadata, with no search and no clock. A change of rules no longer adds an entry to each busy partition,
and nodes with subscribers no longer ask the controller once a second.

| question | options | chosen |
|---|---|---|
| Do streams that do not exist count? | Only existing ones: a device could subscribe today, and be refused once somebody creates a stream. | They count. |
| `fleet/7/scan/#` under the rule `fleet/{key}/scan/#=scans` | It used to read a stream `fleet` as well, so every user of rules would have been refused. | A filter that a rule maps wholly matches no other stream. |
| A clean session with `+/7` | Cursors everywhere: exact, but any user could make a node read all streams. Begin at the end when a grant is noticed: a silent gap. | It reads what it may, and is closed when an old stream opens. |
| A client repeats a saved `+/7` | Refuse it: most clients subscribe at each connect, and some exit on a refusal, so the upgrade would stop them. | Accept it, and begin at the ends of streams that have opened. |
| How is a saved subscription narrowed? | By the rights when its client returns: the obvious answer to the status, a grant of `*`, then replayed every stream to each device that was away. By the rights when its keeper first sees it: that needed a rewrite of stored sessions and confirmed rules, and a grant just before the upgrade did the same harm. Both were built. | By its offsets: it follows the streams in which it has a place. The time of the narrowing then does not matter. |
| A stream that was granted under 0.5.0 while the session was away | One search by time: right with honest clocks, but it skips what a slow clock dated. From its start: built first, and [replays old commands](bugs/mt1-no-place-in-an-old-stream.md). | It stays outside until the client subscribes again, and the status lists the session. |
| The same for a share | A session of 0.5.0 does not know where its share has places, and a keeper of 0.5.0 cannot be asked. | The member proposes the ends, and the keeper takes them only where it has no offset. |

**What it costs.** The last two rows skipped what was stored between the grant and the new beginning. [One rule for every missing place](bugs/mt1-no-place-in-an-old-stream.md#one-rule) has replaced them.
A subscription that has lost its right to a stream goes on reading it, and passes over each message.

**A hole that this opened.** A session can have a share that its keeper lacks: the SUBSCRIBE was cut short, or the two records expired moments apart, or a recovery lost one. Its next connection made the share anew from offset 0, and got the stream's whole history.
To leave the share out of the session until the keeper had answered closed only the first case. The session now saves its own offsets in each share, about 20 bytes a partition, and proposes those.

**Tests.** Five sessions of 0.5.0 moved between old and new real nodes during a rolling upgrade, and got exactly the 134 messages that they were owed. `MqttGrantTest`, `MqttSharesTest`, and `RandomRightsTest`, which checks each delivery against a model while rules, streams and nodes change.
