# MQ6: A restore brings a subscription messages from before it was made

**Found by** a developer, a model, by reading after 0.4.0.

**How it showed.** In the simulator, a session that was behind subscribed to a second topic. After a deletion and `stream restore` it got that topic's old commands.

**Cause.** A bookmark had only the session's offset, and not where each subscription began.

**Fix.** It keeps those too. A subscription that is made while the stream is deleted begins where the restore goes on.

**Test.** `MqttLostStreamsTest.aRestoreBringsASubscriptionNothingFromBeforeItWasMade`.
