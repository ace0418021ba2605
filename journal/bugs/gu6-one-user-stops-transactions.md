# GU6: One user stops everyone's transactions

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 3,280 small open transactions of one user left another no room for a transaction or an ID.

**Cause.** The reserve had no share for each user.

**Fix.** IDs have one room, and IDs with their transactions another that is half as large again. A user has only its share of each.

**Test.** `TransactionsTest.oneUsersOpenTransactionsLeaveRoomForTheIdsAndTransactionsOfOthers`.
