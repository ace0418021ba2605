# DE10: First messages to new streams are refused for good

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 600 depots published at once, and 344 got `0x90`.

**Cause.** No more than 256 streams were created at a time, and any absence was then final.

**Fix.** Creations queue. A missing stream is a refusal only if the client may not create it, or the controller has refused.

**Cost.** None.

**Test.** `MqttAnswersTest.firstMessagesToHundredsOfNewStreamsAreAllStored`.
