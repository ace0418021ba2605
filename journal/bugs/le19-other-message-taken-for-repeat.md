# LE19: A different message is taken for a repeat

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A reused number was acknowledged if only a property `keelson-…` differed.

**Cause.** Such headers are the node's own and are not compared, but only HTTP reserved the prefix.

**Fix.** A numbered message with such a property is refused.

**Cost.** Such a property needs another name.

**Test.** `MqttAnswersTest.aNumberedMessageIsRefusedIfNoComparisonWouldSeeOneOfItsProperties`.
