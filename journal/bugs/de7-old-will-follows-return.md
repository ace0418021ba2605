# DE7: An old will follows its device's return

**Found by** a tester, a model, on 0.4.0.

**How it showed.** One node was paused for 4 s, and up to 11 of 100 connected devices stayed retained as offline. Another tester found it as RE3.

**Cause.** The session's old keeper went on with the will after its successor had stored it and let the client in.

**Fix.** Each attempt confirms the leadership first. From level 6 it also carries a [fence](j16-paused-node-retains-old-value.md), which a new keeper raises.

**Cost.** A will can still be stored twice, but both copies come before the return. At level 5 an attempt that was under way can still be late.

**Test.** `MqttPresenceTest.whatAPausedNodeHadUnderWayDoesNotFollowADevicesReturn`.
