# J13: A true retry gets 409 if its original is gone

**Found by** a model, by reading.

**How it showed.** A device retries a batch that has expired or been compacted away, and gets `sequence-used`. Nothing is stored, and the answer says where to go on.

**Cause.** There is nothing left to compare the retry with.

**Fix.** None is possible in bounded room. The message is a retry, or another one under the same number, and only something of the original tells which. A partition keeps a checksum of each device's last single message. One for every message would never expire. To answer 200 unchecked would drop a different message.

**Test.** `KeyedPublishTest.aRetryIsADuplicateThoughItsOriginalHasExpired` is expected to fail.
