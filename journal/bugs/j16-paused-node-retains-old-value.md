# J16: A paused node's message replaces a newer one

**Found by** the model that wrote MQTT's publishing, and shown by a tester, a model, on 0.4.0.

**How it showed.** After one pause, 16 of 30 topics retained an older value than the acknowledged one.

**Cause.** A paused node cannot know that its client has gone on elsewhere, and the partition took whatever came.

**Fix.** From level 6 each batch of a session carries a fence. The session's keeper raises it whenever it gives a writer up, and a partition that has seen a higher fence refuses a lower one. Sessions share 256 lanes, so a partition remembers little. A writer that is refused asks the keeper whether it still holds its session.

**Cost.** A new command and snapshot section, and a small record in `__mqtt`. After a fault, a session's neighbours in its lane make one more round trip. At level 5 the bug stays.

**Test.** `MqttPresenceTest.whatAPausedNodeHadUnderWayDoesNotFollowADevicesReturn`.
