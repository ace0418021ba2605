# BU21: `from=TIME` begins with an earlier message

**Found by** a tester, a model, on 0.4.0.

**How it showed.** An aborted transaction of 5 MB filled the first page, which was empty. The next began with a message from before the time.

**Cause.** A position does not carry the time.

**Fix.** The first request reads on until a message matches, or to the end.

**Test.** `ReadRoutesTest.aTimeThatFallsInALongAbortedTransactionBeginsAtALaterMessage`.
