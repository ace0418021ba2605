# NS2: A crowd that leaves at once stalls its node

**Found by** a tester, a model, [with 27,000 clients](../crowds-that-sign-in.md).

**How it showed.** When some 7,000 TLS clients left each node together, as at a load balancer's restart, nodes logged that they had stood still for 318 to 557 ms. Once a peer took its link for down. No election followed, but a leader may be replaced after 0.3 s.

**Cause.** The shards asked the control loop to close each socket, at about 50 µs each. That loop runs all its tasks before its timers and its sockets.

**Fix.** `PacedCloses` does 64 of those closes in a cycle. A limit on the time of all tasks was considered and not tried: timers would then judge peers before the loop had read what its shards had told it.

**Test.** `LoopSocketTest.crowdThatLeavesAtOnceIsNotClosedInOneCycle`. On a busy machine, 6,000 MQTT clients stalled a real node for 537 ms before, and never for the 200 ms that it logs after. The control loop used 282 ms of CPU both times. Each is one run.

**Cost.** A close waits for the end of the control loop's cycle, and behind other closes. The closes that the control loop decides on itself, as when its node stops, are not paced.
