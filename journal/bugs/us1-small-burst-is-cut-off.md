# US1: A burst of small messages over TLS was cut off, in silence

**Found by** a tester, a model, on 0.5.0.

**How it showed.** Of 5,000 MQTT messages of five bytes, 0 to 593 were stored. The log said nothing.

**Cause.** `TlsRecords` closed a connection if one read had over 256 records of under 32 bytes on average. That bound came from Kafka's shortest publish, and MQTT's packets begin at two bytes.

**Fix.** No size of record closes a connection on any port. After such a read, the connection is read in pieces of 8 KiB, which is 370 records at most, and other sockets are served between them.
That lasts as long as the connection, since a sender could otherwise alternate large and tiny records. Its first such read can still be 256 KiB on the Kafka port.

**The silence.** Kafka's `Call.disconnect` and `replyAndClose` now take a reason, and every limit of the ports, of TLS and of HTTP reports to `CloseLog`. `BoundedLog` gives each reason ten lines in 10 s.
One allowance for all would let a flood of idle connections hide the line that an operator is looking for.

**Test.** `TlsRecordsTest.aBurstOfOneByteRecordsIsReadInPieces…`, `BoundedLogTest` and `ConnectionTest.aBodyThatNeverEndsIsAnsweredWith408`.
