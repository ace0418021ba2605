# PU18: A property of CloudEvents gets a message refused

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A message with the user property `sequence` got `0x83`.

**Cause.** Names were compared in any case, so it was taken for half a numbering.

**Fix.** With no `Producer-Id`, only the exact name `Sequence` is.

**Cost.** None.

**Test.** `MqttAnswersTest.theSequenceOfACloudEventIsAPropertyLikeAnyOther`.
