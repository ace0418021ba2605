# CN2, CN7 and CN8: The console hid messages, a key and an expiry

**Found by** a model that did an operator's jobs in the console of 0.6.0.

| how it showed | cause | fix |
|---|---|---|
| CN2: one message that was dated early hid its whole partition from the list and from Live. | Partitions were merged by the timestamp of their next message. | They are merged by the best timestamp in the page that has been read. Live puts what it saw last first, since a whole page can be dated early. |
| CN7: a binary key was not found as the list shows it. | The form took its digits as text. | It takes them as bytes, says so, and offers the other reading, since a text key can look the same. |
| CN8: a group whose unread messages had expired showed a lag of 0, and nothing else. | Lag counts only what can still be read. | The API, the command and the console mark an offset that lies before the start. A count was ruled out: a recovery's jump would be in it. |

**Tests.** `ConsoleAnswersIT.aMessageThatIsDatedEarlyHidesNoOtherOfItsPartition` and `liveShowsNewMessagesHoweverEarlyTheyAreDated`, `ConsoleKeysIT.aBinaryKeyIsFoundAsItIsShown`, and `PositionTest.aGroupShowsThatUnreadMessagesHaveExpired`.

**Cost.** A message that is dated ahead brings up to one page of its partition forward. The mark also appears if only a transaction's marker has expired.
