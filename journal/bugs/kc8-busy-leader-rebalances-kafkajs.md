# KC8: kafkajs consumers of large messages are told "not the leader"

**Found by** a model, testing 0.6.0.

**How it showed.** Twelve consumers of 2 MB messages got that error about 130 times in 25 s, and joined their groups again each time.

**Cause.** A leader answers a forwarded read with `Unavailable` once the gateway has used its allowance. The cursor took that for a missing leader.

**Fix.** A forwarded read that is unavailable is tried again, with no error. The report proposed a new result for "busy". That needs a new wire version, and no cause of `Unavailable` is mended by telling a gateway's client.
A search by time is tried again for 10 s. The same run then had no error, and took 18 s.

**Cost.** None was seen.

**Test.** `GatewayTest.consumersOfLargeMessagesWaitForABusyLeaderWithNoError`. The search by time has none.
