# NS1: Commands fail while a crowd signs in

**Found by** a tester, a model, [with 27,000 clients](../crowds-that-sign-in.md).

**How it showed.** `keelson feature raise` and `keelson init --restore` said of a running node: `no node answers ... Start one with 'keelson dev'`. With 3,000 clients at the HTTP port of a node on one core, so did three of six `keelson stream list`.

**Cause.** A command made one attempt at each node, of 10 s, or 3 s if it had several. In a crowd a node [begins with its newest connections](../tls-crowd.md), so an attempt gets in at once or waits for long. A timeout was reported as a refused connection is.

**Fix.** Nodes that were silent get 15 more attempts of 2 s, at `/healthz`. The request itself is still sent once. If none gets in, the error says that the node may be paused, out of reach or busy.

**Test.** `ApiClientTest.requestReachesANodeThatLeftItsFirstConnectionWaiting`. Beside the same 3,000 clients, no command failed, and the slowest took 37 s.

**Cost.** A command whose nodes are all silent fails 30 s later. One whose nodes refuse it fails at once, as before. A crowd that is large enough can still keep a command out.
