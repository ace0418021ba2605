# DE17: With No Local, a repeat is stored twice

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A client subscribed between two attempts. Its QoS 2 message was stored twice, and a numbered one got `sequence-reused`.

**Cause.** The header `mqtt.session`, which the node adds, counted as content.

**Fix.** Both digests leave it out.

**Cost.** None.

**Test.** `MqttAnswersTest.aRepeatAtQos2IsStoredOnce…` and `aNumberedRepeatIsRecognized…`.
