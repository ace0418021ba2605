# J34: Behind a proxy, a node on loopback is open to DNS rebinding

**Found by** a model, by reading.

**How it showed.** A web page whose name is made to resolve to the proxy reads an open node through it.

**Cause.** The proxy replaces `Host`, the only header in which such a read must differ from another.

**Fix.** None is possible in the node. `curl` through the proxy sends the same bytes, and must be served. The proxy can check the name, and a secured node refuses both.

**Test.** `RebindingTest.pageOfAnotherNameCannotReadThroughAProxyThatReplacesTheHost` is expected to fail.
