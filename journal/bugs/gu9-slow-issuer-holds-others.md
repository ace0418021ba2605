# GU9: One slow issuer stopped every fleet's keys

**Found by** a tester, a model, on 0.4.0.

**How it showed.** While one issuer sent a byte every 2 s, another fleet's withdrawn key still worked after 60 s, under a healthy status.

**Cause.** One thread fetched every address in turn, with a timeout only on each read.

**Fix.** Each fetch has a thread of its own, and ten seconds for the whole answer. Two failures in a row degrade the status, which names the address.

**Cost.** A short-lived thread and HTTP client for each fetch.

**Test.** `TokenSignInTest.issuerThatNeverEndsItsAnswerHoldsUpNoOtherAndIsReported`.
