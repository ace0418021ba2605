# OT4, SR8: Returned messages are out of order beside a spare

**Found by** two testers, both models, on 0.6.0.

**How it showed.** A spare's messages came back at once, and the older ones of the whole replicas later. The guide's `tail` and `publish --from-json` then gave all 20 keys a replaced value, and brought a deleted key back.

**Cause.** A returned stream has the order of arrival. That was the first order only while every file began where the survivor ended.

**Fix.** Each returned batch says where it first was, by leader epoch and offset (`FirstPlace`). HTTP shows that as `first`, and `tail --from` prints by it (`FirstOrder`). The epoch comes first, so a tail that a leader replaced precedes what replaced it.

| option | why not |
|---|---|
| Hold a spare's file back until the gap is filled | The nodes that could fill it were given up, and may never return. The last copy would wait on one disk. |
| Sort by the ledger | It forgets beyond 120 ranges, and loses the places when two nodes take turns. |
| A header on each record | Every record must be unpacked and written again, and one at the size limit no longer fits. |
| **The batch's producer fields** | Chosen. Nothing has used them since the append was removed. No client can store the mark, a negative epoch. |

**Test.** `ReturnedMessagesTest.returnedMessagesTellTheirFirstOrderThoughASpareBroughtTheNewerOnesFirst`, `FirstOrderTest` and `RecoverIT`.

**Cost.** It takes feature level 8: a writer of 0.6.0 would not recognise a marked batch that its predecessor had saved, and would save it again. `tail --from` reads a returned stream twice.
Kafka's consumers still get the order of arrival. Older messages that return only after the newer ones were published again still come after them.
