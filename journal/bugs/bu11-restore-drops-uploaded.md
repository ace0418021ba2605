# BU11: A deleted stream comes back without messages that were uploaded

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Of 17,502 messages in the bucket, 2 came back.

**Cause.** The restore went by the last point, which was up to 45 s old.

**Fix.** See [J6](j6-deletion-loses-last-messages.md).

**Cost.** None that was seen.

**Test.** `DeletedStreamTest.itHasAllThatWasSavedSinceItsLastPoint`.
