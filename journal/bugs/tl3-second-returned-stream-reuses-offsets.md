# TL3: A second returned stream uses the first one's offsets again

**Found by** a tester, a model, on 0.6.0.

**How it showed.** `t.returned` was read and deleted, and a later recovery made it again at offset 0. Readers that resumed at 100 got 50 of its 150 messages, and no error.

**Cause.** Returned streams were excepted from the rule that a name never has an offset twice, for the sake of the ledger. But that reads where the partition ends before it counts.

**Fix.** The exception is gone.

**Test.** `ReturnedMessagesTest.returnedStreamUsesNoOffsetOfItsDeletedNamesake`.

**Cost.** Like any new stream, a returned one begins at about two billion after a recovery of the controller.
