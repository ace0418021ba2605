# LE8: A late CONNECT wipes a newer session

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Six CONNECTs waited in a paused node, while their devices made sessions elsewhere. All six sessions lost their subscriptions. Where the session had ended, the late will replaced a newer value (TG8).

**Cause.** A node claimed a session whatever the age of the CONNECT.

**Fix.** A CONNECT that may have waited through a standstill of over a second takes no session that exists, and neither its will nor a message that came with it is stored. Its connection is closed. Random runs showed a relative: a node that had been cut off went on claiming for a connection that it had closed, whose will was then published. A claim now ends with its connection. It also gives its age, and is refused if a clearly later connection has been granted. The session's record says when its connection began, so that holds after an election too.

**Cost.** For a second after such a standstill, new clients with a session must connect again.

**Test.** `MqttAdmissionTest.aConnectThatWaitedInAPausedNodeDoesNotWipeANewerSession`, `whatCameWithAConnectIntoAPausedNode…`, `aLateClaimTakesNoNewerSessionFromANewLeader`, and the random runs of presence in `MqttFaultsTest`.
