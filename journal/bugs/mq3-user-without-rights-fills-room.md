# MQ3: A user with no rights fills MQTT's room

**Found by** a tester, a model, by reading 0.4.0.

**How it showed.** In the simulator, such a user kept lasting sessions with as many long filters as it liked.

**Cause.** Every user could take three quarters of what was free, for 90 days.

**Fix.** A user that may neither read nor write any stream gets 1/64 of the room. Its sessions stay, since its rules may only be in the middle of a change. If the room is over 60% full, a device that is revoked by name and holds more than that share loses its sessions and shared subscriptions.

**Cost.** Such a device has no session if it is reinstated.

**Test.** `MqttRightsTest.aUserWithNoRightToAnyStreamGetsLittleOfTheRoom` and `aRevokedDeviceGivesBackTheRoomThatItHasFilled`.
