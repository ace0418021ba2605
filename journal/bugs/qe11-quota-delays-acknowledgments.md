# QE11 and PB5: A read quota made workers repeat jobs

Two models found it separately, testing 0.6.0 on real processes.

**Seen.** Under a read quota, Java's workers accepted each job at once, yet up to half came again, and one died.

**Cause.** The jobs' bytes muted the connection, and the client was told to wait too. So acknowledgments waited while their locks ran.

**Fix.** Jobs are charged to the user, but neither mute nor throttle the connection. The session's fetches carry out their acknowledgments, and lock nothing until the debt is paid. A new session first waits for its user's debt.
A fetch's size is not cut to the quota, since its size no longer delays its acknowledgments.

**Test.** `ShareApisTest.aDebtOfBytesReadHoldsBackJobsAndNoAcknowledgment`. **Cost:** the client's throttle metrics stay 0 for this quota, and a worker in debt sends four empty fetches a second.
