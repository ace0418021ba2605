# J45: A starved consumer kept returning to a stuck node

**Found by** a tester, which is a model.

**How it showed.** With its old leader's control thread stopped, a consumer that was short of CPU [had not gone on after 100 s](w4-stuck-thread-says-nothing-new.md).

**Cause.** The kernel accepts connections for a node that cannot serve them. After each timeout of 30 s, the consumer connected to the same node again.

**Tried, and undone.** In a7d48cf5, another thread shut the clients' listening sockets down after 10 s with no tick of the control loop, and had them listen again at the next tick.
A real node's HTTP port then refused after about 10 s, and was back 0.2 s after the control thread. The starved consumer was not run again, so this was never shown to help it.

## UE2: The attempt let another process take a stuck node's ports

**Found by** a tester, which is a model. No release had it.

**How it showed.** A second Keelson with the same client ports, which is otherwise refused, started beside a stuck node in 2 of 2 runs. Until it ended, the first node had no Kafka or HTTP port and logged 8 warnings a second, while the status said that all was well.

**Cause.** The attempt relied on a socket keeping its address after a shutdown. With `SO_REUSEADDR`, another socket can bind to an address on which nothing listens.

**Fix.** The attempt was undone, so a node listens until it stops. No test was added, since the code is gone.

## Fixed in 0.7.0

**Fix.** The same thread is back (`ListeningSockets`), and clears `SO_REUSEADDR` for as long as a socket is shut down. Linux lets two sockets share an address only if both have that option.

On three real nodes, with one's control thread stopped, both ports refused after 10.0 s, and no other socket could bind to them. They listened again 0.4 s after the thread went on, and the node took a publish.
The starved consumer was not run again. By its log it returns only after its timeout of 30 s, so it now meets the refusal.

**Test.** `ClientPortsTest.aNodeWhoseControlLoopIsStuckRefusesConnectionsAndKeepsItsPort`. The earlier test asked for a refusal after 1.5 s. That would also refuse the clients of a node that is only starved, and reset those in its backlog.

**Cost.** A thread that wakes four times a second. It takes Netty's native transport.
