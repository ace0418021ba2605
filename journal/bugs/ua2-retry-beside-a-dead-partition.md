# UA2: A forgotten device's retry was stored again while another partition was down

**Found by** a model, testing the fix of TV5. It was in no release.

**How it showed.** All of 20 retried batches got 200, with one message stored again. The build before had answered 503.

**Cause.** That fix waited for every partition's answer, and stored the message if one failed, though another had already shown a later number.

**Fix.** Once a later number has been seen, a missing answer gives "try again".

**Test.** `KeyedPublishTest.aForgottenRetryIsNotStoredAgainWhileAnUnrelatedPartitionIsDown`
