# J34: Behind a proxy, a node on loopback is open to DNS rebinding

**Found by** a model, by reading.

**How it showed.** A web page whose name is made to resolve to the proxy reads an open node through it.

**Cause.** The proxy replaces `Host`, the only header in which such a read must differ from another.

**Fix.** None is possible in the node. `curl` through the proxy sends the same bytes, and must be served. The proxy can check the name, and a secured node refuses both.

**Narrowed since.** The node now checks every name in `X-Forwarded-Host` too, if the request may be a page's. The guide's line for nginx sets that header. A proxy that does not is still open.
The line first passed `Host` on. A trial with nginx showed that a name of one word, which the local network can answer for, then still got in: such a `Host` may be the proxy's own name for the nodes.
`Sec-Fetch-Site` does not tell such a page apart: browsers send it only to secure origins, so an honest console at a plain address lacks it too. A page can leave `Referer` out.
The cost is that a program which sends `Accept-Encoding` through such a proxy needs the proxy's name in `--advertise-http`, as a browser does.
Two proxies that each add a name, as in `keelson.example, inner.lan`, now get 403, where 0.6.0 served them. A page that sends an accepted name itself makes the same header, so the inner proxy must add none, or an address.

**Test.** `RebindingTest.browserIsJudgedByTheNameThatItsProxyPassesOn`. `RebindingTest.pageOfAnotherNameCannotReadThroughAProxyThatReplacesTheHost` is expected to fail.
