# CN5: An absent session's "since" moves forward at a restart

**Found by** a tester, a model.

**How it showed.** After the cluster had been down for a minute, a client seemed to have left a minute later than it had.

**Cause.** The time was worked out on the clock of the partition's leaders, which stands still while there is none.

**Fix.** A session also stores the time of day at which its connection ended. That is only shown, and no expiry uses it.

**Cost.** Seven bytes in an absent session's record. Sessions that 0.6.0 saved have the old answer until their clients have returned.

**Test.** `MqttOperatorTest.aRestartDoesNotChangeSinceWhenAClientIsAway`.
