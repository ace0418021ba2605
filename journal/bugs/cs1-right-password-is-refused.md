# CS1: The right password is refused after its change

**Found by** a model that tested 0.6.0 with crowds that sign in.

**How it showed.** While other passwords waited to be hashed, a sign-in that followed the answer to its password's change got a final 401.

**Cause.** It shared the waiting check of an earlier client that had sent the new password too soon, and that check compared with the old one.

**Fix.** A check is shared only while the user's credentials are those with which it began.

**Test.** `PasswordChangeTest.aSignInAfterAChangeSharesNoCheckThatBeganBeforeIt`.

**Cost.** One more hash.
