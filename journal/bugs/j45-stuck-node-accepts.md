# J45: A starved consumer kept returning to a stuck node

**Found by** a tester, which is a model.

**How it showed.** With its old leader's control thread stopped, a consumer that was short of CPU [had not gone on after 100 s](w4-stuck-thread-says-nothing-new.md).

**Cause.** The kernel accepts connections for a node that cannot serve them. After each timeout of 30 s, the consumer connected to the same node again.

**Fix.** A thread of its own watches the control loop (`ListeningSockets`). After 10 s with no tick it shuts the clients' listening sockets down, and it has them listen again at the next tick.
It counts its own looks and not the time, so a pause of the whole process refuses nobody.

On a real node whose control thread was stopped twice, the HTTP port refused after 10.2 and 10.0 s, and was back 0.2 s after the thread. After a pause of 13 s, none of 300 connections was refused. The starved consumer was not run again.

**Cost.** One thread, which wakes four times a second. Connections that wait in the kernel's queue are reset.

**What is left.** The node accepts for those 10 s, though it counts as withdrawn after one. To refuse sooner would turn a short stall into an error for a client that has no other node.
Connections that the node had already taken stay open. Without Netty's native transport, nothing is refused.

**Test.** `ClientPortsTest.aNodeWhoseControlLoopStaysStuckRefusesConnectionsUntilItGoesOn`. The one before it shows what is left.
