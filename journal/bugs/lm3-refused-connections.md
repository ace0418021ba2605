# LM3: The load generator did not say that nodes refuse its connections

**Found by** a model, testing 0.6.0 at its limits.

**How it showed.** In a rolling restart, 30,000 producers went to nodes that had open files for 15,648 clients each. The generator ran 11 to 30 s late, and advised more cores.
With 30,000 producers on one stream it was silent for a minute, or ended with an exception.

**Cause.** A full node takes a connection and resets it, which the generator counted as any other disconnect. And one stream's producers share a process, whose own limit on open files nobody checked.

**Fix.** A connection that ends before its first answer counts as refused by its node. The report names those nodes and the remedy, and so does a line at the first refusal while producers connect. A process that cannot hold its producers says so before it connects.

**Not changed.** Refused producers still try again as Java's client does, and enough of them still make the generator late. The report gives that as the reason.

**Tests.** `RefusedProducersIT`, and `ReportTest.refusedConnectionsAreNamedAsWhatMadeTheGeneratorLate`.
