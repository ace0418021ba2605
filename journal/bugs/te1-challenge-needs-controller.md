# TE1: With the controller down, HTTP sent no challenge

**Found by** a tester, a model, after 0.4.0.

**How it showed.** `curl --anyauth` and `wget` got 503 for the whole outage, since they send a password only after a 401.

**Cause.** PU1's fix took a challenge for a final refusal.

**Fix.** A challenge still waits for a confirmation, and is sent also if none comes.

**Cost.** A cut-off node that has missed a new fleet gives that fleet's devices 401 over HTTP, as 0.4.0 did.

**Test.** `DeviceTrustTest.clientThatShowsNothingIsChallengedThoughTheControllerIsDown`.
