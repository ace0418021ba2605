# J12: Two late commits end the next transaction

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With raw requests of the older protocol, two late EndTxn on one connection tore the next transaction.

**Cause.** The second was taken for a living client's repeat of the first. A late AddPartitionsToTxn also made its connection the trusted one.

**Fix.** The refusal says how long the transaction has been open, and the node closes a connection that may be older. A transaction that two connections have added to trusts neither.

**Cost.** After a change of coordinator a client may have to connect again. The reply of a coordinator has another ignorable field.

**What is left.** It takes both nodes to be newer than 0.4.0. A proxy that connects late defeats it if the client sends EndTxn twice on a connection that has never answered; Java and librdkafka wait for ApiVersions first. `TransactionApisTest.twoLateCommitsOnALateConnectionDoNotEndTheNextTransaction` shows that, and is expected to fail.

**Given up,** since no rule can be right. A living kafka-python whose connection broke sends just those bytes: a new connection, no ApiVersions, EndTxn, and after the refusal EndTxn again.
The request does not name its transaction, and a proxy may deliver the late copies at the same pace. To ask for more repeats only raises the number of copies that it takes.

**Test.** `TransactionApisTest.twoLateCommitsOnOneConnectionDoNotEndTheNextTransaction`, and `TransactionsTest.aLateRequestToJoinDoesNotLetTheLateCommitBehindItEndTheNextTransaction`.

**In 0.6.0.** Fixed. A repeat no longer counts as a sign of life. A commit on another connection counts only behind a handshake, or a search for the coordinator, that was answered after the transaction began. Otherwise the connection is closed. A client with neither, such as kafka-python with an `api_version` below 2.0, cannot commit after its connection broke, and its transaction times out.
