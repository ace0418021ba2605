# K28: Java's consumer throws when it meets a restored cluster

**Found by** a model, once, in the record of 0.6.0.

**How it showed.** `poll` threw `IllegalStateException: There are no in-flight requests for node 6` during a restore.

**Cause.** No node sent an answer that was not asked for: a connection's `Pipeline` has one place for each request's answer.
A restored cluster has a new ID, so its nodes answered the handshake with `REBOOTSTRAP_REQUIRED` (KIP-1242). Java 4.4 then drops all its connections, inside its loop over the answers that it has just received. The next of those has lost its request.

With 30 consumers paused while three nodes were replaced at the same addresses, 2 threw just so.

**The first fix.** Every node hung up on Java's client instead. It was to go back to its seeds once all had done so. In the same trial none threw.

**Cost.** The last of the 30 read on after 11.7 s, where it had taken 2.0 s. That is one run each, on busy cores.

**Built, and dropped.** A node accepted the handshake, gave that error to Metadata, where the client handles it safely, and hung up at any other request. None of 90 consumers threw, and the five-node chaos run passed. But a consumer kept sending fetches first, so the last of 30 took 25 to 28 s, and once over 40 s, on starved cores.

## XB2: that fix kept Java's clients away for minutes

**Found by** two testers, models, on real processes, before any release.

**How it showed.** Three nodes were replaced at the same addresses. A producer with default settings sent nothing for 64 s, and a consumer with `reconnect.backoff.ms=10` timed out after 60 s. Under 0.6.0 all went on within 1 s. In a chaos run on five nodes, a consumer read nothing for 120 s after a restore.

**Cause.** By its behaviour, Java goes back to its seeds only if every node is in its back-off at the moment when it wants metadata, or else after five minutes.

**Fix.** The live nodes take turns of 5 s, by the time of day. The one whose turn it is gives the error, and the others hang up. A fixed node would not do, since the client may not know its address.
Producers, consumers and admin clients then went on within 1.3 s on three nodes, and 2.4 s on five. None of the 30 consumers threw.

**Cost.** A client must try nodes until it meets that one, so it takes longer in a large cluster. Java can still throw if it has another answer in hand: at the change of a turn, with clocks seconds apart, or if only some addresses have changed.

**Test.** `StaleJavaClientTest`, which replaces a test that required every node to hang up.
