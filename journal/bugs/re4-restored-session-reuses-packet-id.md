# RE4: A restored session uses a packet id that its client holds

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After a restore, a client took a new message at QoS 2 for a repeat, and dropped it.

**Cause.** The session went back to an earlier packet id.

**Fix.** The session saves its partition's history. In a new one, each packet id is released before its next use.

**Cost.** Two more small packets for each of the next 65,535 messages of a session that uses QoS 2.

**What is left.** A session that is set back to before its first SUBSCRIBE does not know. A node of 0.4.0 that resumes the session drops the field.

**Test.** `MqttLostStreamsTest.aRestoredSessionGivesNoNewMessageAPacketIdThatItsClientHolds`.
