# DV6: A repeat across a new topic rule is stored twice

**Found by** a model, testing 0.6.0.

**How it showed.** A repeat at QoS 2 was stored twice, and a true repeat of a numbered message got `sequence-reused`.

**Cause.** The new rule gave the repeat another key and another `mqtt.topic`, so it looked like another message.

**Fix.** A ticket has the digest of the rules that placed its message, and a repeat is placed by those. A numbered message whose number is used is compared again as each other list in [the history of rules](../mqtt-rule-history.md) would have stored it.

**Cost.** Eight bytes for each unreleased message. After a change of rules, a reused number takes one more attempt for each earlier list.

**What would not do.** A digest of only what the client sent would differ from that of 0.6.0 during an upgrade, and would not say which stream has the original.

**What is left.** A device's numbers count for each stream, so they begin again when a rule names another. `aNumberedRepeatIsStoredOnceThoughItsTopicHasMovedToAnotherStream` is expected to fail.

**Test.** `MqttRuleChangeTest.aRepeatAtQos2IsStoredOnce` and `aNumberedRepeatIsToldFromAnotherMessageWithItsNumber`.

## Across streams

**Fix.** Before a number is refused as a gap or as reused, the topic's former streams are asked. One that has passed the number compares the message, and never stores it. So a true repeat is acknowledged (`aRepeatIsRecognizedInItsFormerStreamIfTheNewOneWouldRefuseItsNumber`).

**Cost.** After such a rule, each of those refusals takes one more question, and waits while the former stream's partition is down.

**What is left.** A repeat whose number is the next one in the new stream, such as 0. A device that was told of the gap, and numbers a new message with the same content from 0, sends the same bytes. To take that for a repeat would lose it.
