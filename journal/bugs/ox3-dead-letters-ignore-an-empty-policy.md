# OX3: Dead letters expired though the default policy kept all

**Found by** a model that tested the fixes of 0.6.0's bugs on real processes.

**How it showed.** With an empty default `cleanup.policy`, which deletes nothing, a new stream for dead letters lost 100 of 100 messages to retention. 0.6.0 kept them.

**Cause.** The fix of DF3 gave such a stream no default policy at all, and so `delete`.

**Fix.** It passes over only a policy that compacts.

**Test.** `StreamDefaultsTest.aStreamForDeadLettersKeepsAllIfTheirPolicyDoes`.

**Cost.** None.
