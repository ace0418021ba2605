# TO2: Changes for both mechanisms at once leave only one

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** In 21 of 24 pairs of requests, an acknowledged credential was gone.

**Cause.** Each deleted the other mechanism, by a view from before the other request.

**Fix.** The deletion comes first, and only if the account is unchanged. Otherwise the request is planned again.

**Test.** `PasswordChangeTest.changesForBothMechanismsAtOnceLeaveBoth`.
