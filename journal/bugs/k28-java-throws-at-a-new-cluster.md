# K28: Java's consumer throws when it meets a restored cluster

**Found by** a model, once, in the record of 0.6.0.

**How it showed.** `poll` threw `IllegalStateException: There are no in-flight requests for node 6` during a restore.

**Cause.** No node sent an answer that was not asked for: a connection's `Pipeline` has one place for each request's answer.
A restored cluster has a new ID, so its nodes answered the handshake with `REBOOTSTRAP_REQUIRED` (KIP-1242). Java 4.4 then drops all its connections, inside its loop over the answers that it has just received. The next of those has lost its request.

With 30 consumers paused while three nodes were replaced at the same addresses, 2 threw just so.

**Fix.** A node hangs up on Java's client instead. It goes back to its seeds once every node has done so, or learns the right address from another. In the same trial none threw.

**Cost.** The last of the 30 read on after 11.7 s, where it had taken 2.0 s. That is one run each, on busy cores.

**Not built.** A node could accept the handshake and give that error to Metadata, where the client handles it safely. It would have to refuse every other request on that connection.

**Test.** `TopicsTest.javaIsHungUpOnInsteadSinceThatAnswerCanMakeItThrow`.
