# WD1: A will is published after a DISCONNECT

**Found by** a model, testing 0.6.0.

**How it showed.** A client said DISCONNECT and connected to another node at once. With the first path 100 ms longer, 14 to 20 of 20 wills were published.

**Cause.** A displaced connection read on only if bytes had already come.

**Fix.** One with a will always reads on, to its end or for a second. The chaos test had excused such wills unless all was calm throughout the connection. It now asks only about the five seconds on either side of the DISCONNECT, and counts the start of a run as calm again.

**Cost.** Taking a session from a silent client with a will takes a second longer.

**Test.** `MqttRetainedAndWillsTest.aDisconnectThatIsStillOnItsWayCancelsTheWillOfAClientThatHasMoved`.
