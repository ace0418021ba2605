# TE7: A displaced stream's retained messages are served as its namesake's

**Found by** a tester, a model.

**How it showed.** A user who could read only `pay` got those of `pay.displaced`.

**Cause.** A retained message was served, and judged, under the name that was stored with it.

**Fix.** It is served only while its partition's stream has that name.

**Cost.** It keeps its room until its topic has a new value, or the displaced stream is deleted.

**Test.** `MqttMergeTest.aDisplacedStreamsRetainedMessagesAreNotServedAsItsNamesakes`.
