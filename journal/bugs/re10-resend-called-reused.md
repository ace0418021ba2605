# RE10: A lost number is called reused

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A message that was sent again unchanged got `sequence-reused`.

**Cause.** A number that its partition lacked was taken for another key's.

**Fix.** In a stream that was recovered or restored, such a number gets `sequence-used`. A QoS 2 message that the node numbered gets a new number instead, since a used one counts as stored there.

**Cost.** A number that really is reused under another key gets that answer too there.

**What is left.** The message is not stored under its old number, as in N71.

**Test.** `PublishAfterLossTest.lostNumberIsNotCalledReusedThoughALaterOneWasKept`.
