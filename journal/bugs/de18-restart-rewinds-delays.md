# DE18: A restart begins wills' delays and sessions' expiry again

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Sessions of 45 s were resumed after 70 s, and their wills never came.

**Cause.** A new leader's clock goes on from the last record, and a quiet partition writes none.

**Fix.** From level 6 the time is saved while anything is due: each second, or each hundredth of the wait, and at least once a minute.

**Cost.** One small record that often. Time with no leader is still not counted. At level 5 the bug stays.

**Test.** `MqttPresenceTest.aRestartDoesNotBeginAWillsDelayAgain`.
