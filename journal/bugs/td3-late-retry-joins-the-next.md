# TD3: A late retry joins the next transaction

**Found by** a tester, a model, after 0.4.0.

**How it showed.** After an abort a batch was refused once. Its retry was delayed across a second abort, and was committed with the transaction after that.

**Cause.** `LateWrites` took a repeat for a sign of life across any number of aborts.

**Fix.** Each abort makes it forget what it has refused.

**Test.** `TransactionApisTest.aRetryThatIsHeldUpAcrossASecondAbortStaysOutOfTheNextTransaction`.
