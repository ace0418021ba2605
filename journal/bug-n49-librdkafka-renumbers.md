# N49: librdkafka sends saved messages again under new numbers

**Found by** a developer, once, and reproduced by a tester on real processes.

**How it showed.** With no controller and a node that kept pausing, idempotent librdkafka 2.0.2 producers that were denied another topic had 2 to 4 of 2,560 messages stored twice. a0ff3c08 does the same.
With no denied message, or with the controller up, none was.

**Cause.** A connection closes while batches are stored but unanswered. Another batch then gets a final error, so the client raises its epoch, and sends the unanswered ones again from number 0.
No number is stored twice. Apache Kafka 4.4 stored 22 twice in a like run.

**No fix was found.** A renumbered batch cannot be told from a new message with the same bytes, and to drop it could lose that one. No code was tried.

**Test.** None yet.
