# PA3, PA4 and PA7: Links depended on DNS at each dial

**Found by** a tester, a model, on 0.5.0.

**How it showed.** With DNS down, a network fault of 3 s stopped all writes until DNS was back, and nothing named DNS (PA3). A dead node's slow name kept two living nodes apart for 11 s (PA4).
A new node never joined through a seed's name whose first address was down (PA7).

**Cause.** Each dial made its own look-up on one of four threads, took the first address, and remembered nothing.

**Fix.** `PeerNames` keeps each name's last addresses, and has one look-up under way for a name. A dial waits 100 ms for a fresh answer, and then uses the old one.
All dials use one address until a connection to it closes with no byte received, or the wrong node answers, and then the next. The log and the status name what DNS does not resolve.

| also considered | why not |
|---|---|
| the JVM's `sun.net.inetaddr.stale.ttl` | It passed PA3 and PA4 in the tester's trial. But it hides the failure from the node, depends on the launcher, and cannot help a name that never resolved. |
| the old address at once, with no wait | A restarted container has a new address, so each first dial would run into its timeout. |
| the next address for each dial | A link has two connections. With an IPv6 address that does not work, one of each pair would fail. |

**Cost.** None while DNS works. A node that starts while DNS is down has no addresses, and waits to be dialled.

The first fix kept an address at which any node answered. A tester, a model, then moved three nodes on by one address each, with the old ones still in DNS, and they never met.

**Test.** `PeerNamesTest`.
