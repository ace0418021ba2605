# TM5: A SUBSCRIBE that crosses a grant replays the stream

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Up to 120 old commands came as new.

**Cause.** A partition whose end had not been asked for was taken for a new one.

**Fix.** If its id is old, the ends are asked for again.

**Test.** `MqttRightsTest.aSubscribeThatCrossesAGrantBringsNothingOld`.
