# TG2: In a rolling upgrade, QoS 2 is stored twice

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A client with No Local repeated a message through a node of 0.4.0.

**Cause.** [DE17](de17-no-local-stores-twice.md) changed a ticket's digest at level 5.

**Fix.** The new digest is saved only from level 6, and a repeat may match either.

**Cost.** None.

**Test.** `UnreleasedTest`.
