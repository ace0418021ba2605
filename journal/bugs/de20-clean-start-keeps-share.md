# DE20: A clean start kept a shared subscription

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A later subscriber got jobs from before it subscribed.

**Cause.** Only UNSUBSCRIBE and the end of a connection told a share that its member had gone.

**Fix.** A clean start is handed the session that it discards, and leaves its shares.

**What is left.** If a node dies just then, the share keeps its backlog until the old session would have expired.

**Test.** `MqttDeliveryTest.aCleanStartEndsTheSessionsPartInItsSharedSubscriptions`.
