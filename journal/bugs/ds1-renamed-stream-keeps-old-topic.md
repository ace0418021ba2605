# DS1: A renamed stream keeps its old topics

**Found by** a tester, a model, on 0.4.0.

**How it showed.** After `stream restore --as`, the old name's subscriber got the messages, and the new name's got none.

**Cause.** Cursors and feeds trusted the name that they had begun with.

**Fix.** A cursor takes its name from the metadata at each review. A feed serves one name, and nothing once that has changed.

**Cost.** None.

**What is left.** A retained message keeps the topic that it was published to.

**Test.** `MqttLostStreamsTest.aStreamThatComesBackUnderAnotherNameHasTheTopicsOfThatName`.
