# J45: A starved consumer kept returning to a stuck node

**Found by** a tester, which is a model. It is open.

**How it showed.** With its old leader's control thread stopped, a consumer that was short of CPU [had not gone on after 100 s](w4-stuck-thread-says-nothing-new.md).

**Cause.** The kernel accepts connections for a node that cannot serve them. After each timeout of 30 s, the consumer connected to the same node again.

**Tried, and undone.** In a7d48cf5, another thread shut the clients' listening sockets down after 10 s with no tick of the control loop, and had them listen again at the next tick.
A real node's HTTP port then refused after about 10 s, and was back 0.2 s after the control thread. The starved consumer was not run again, so this was never shown to help it.

**Test.** `ClientPortsTest.aNodeWhoseControlLoopIsStuckRefusesConnections` is expected to fail.

## UE2: The attempt let another process take a stuck node's ports

**Found by** a tester, which is a model. No release had it.

**How it showed.** A second Keelson with the same client ports, which is otherwise refused, started beside a stuck node in 2 of 2 runs. Until it ended, the first node had no Kafka or HTTP port and logged 8 warnings a second, while the status said that all was well.

**Cause.** The attempt relied on a socket keeping its address after a shutdown. With `SO_REUSEADDR`, another socket can bind to an address on which nothing listens.

**Fix.** The attempt was undone, so a node listens until it stops. No test was added, since the code is gone. To clear `SO_REUSEADDR` during the shutdown was not tried.
