# DV9: `end-session` does nothing for a client with no id

**Found by** a model, testing 0.6.0.

**How it showed.** The command said "Ended", and the client went on getting messages.

**Cause.** Such a connection claims no session, so the claim that ends one met nobody.

**Fix.** The route also closes a listed connection that holds no session.

**Cost.** None.

**Test.** `MqttOperatorTest.theSessionOfAClientWithNoIdEnds`.
