# DV8: A restore lacks a retained message that the interim stream replaced

**Found by** a model, testing 0.6.0.

**How it showed.** A retained publish made a deleted stream anew. After the old one was restored, that topic had no retained message.

**Cause.** A topic had one entry, whichever stream it came from.

**Fix.** A hidden stream's entry is shelved under a key that no filter matches. It takes its place again when its stream is back, unless the topic has a newer message in a live stream.

**Cost.** A shelved message keeps its room until its stream is gone.

**Test.** `MqttLostStreamsTest.aRestoreBringsBackARetainedMessageThatAnInterimStreamReplaced`.
