# DE21: Some properties are acknowledged and never delivered

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Subscribers got a message without its user property, which had a line break.

**Cause.** Properties were checked only on the way out.

**Fix.** A message or a will with a control character in a property is refused with `0x83`, as section 1.5.4 of MQTT 5 allows.

**Cost.** A client that sent such properties for readers of other protocols must escape them.

**Test.** `MqttAnswersTest.aMessageIsRefusedIfNoSubscriberCouldBeSentOneOfItsProperties`.
