# PB1: After a quick restart, jobs stayed locked for nobody

A model found it, testing 0.6.0 on real processes.

**Seen.** A leader was killed and back within 2 s. Its sessions' 2,000 jobs stayed held for their whole lock, and a new worker got none.

**Cause.** A session's lock ended early only while its node was believed to be down.

**Fix.** Each node knows its live sessions. A leader ends the locks of its own node's other holders, and asks another node about its holders each second (wire version 8). That also ends locks whose release found no leader for 10 s.
The node's start in each holder would have needed a new stored format, and would not have covered that case.

**Test.** `QueueFailoverTest.aNodesSessionsEndThoughItIsBackAtOnce`. **Cost:** a request a second for each queue, only while a session holds jobs through a node that no longer leads.
