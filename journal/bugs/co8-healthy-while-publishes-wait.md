# CO8: The status was healthy while every publish waited 200 ms

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With two of three disks at 200 ms a sync, the status was healthy in 37 of 41 looks.

**Cause.** It judged only each second's longest wait, whose limit is 250 ms so that a failover does not count.

**Fix.** The cluster is also degraded if most of a node's publishes took over 50 ms, in three of the last five seconds.

**Cost.** A cluster whose zones are that far apart is degraded while it takes publishes.

**Test.** `FeltStatusTest.publishesThatAllWaitFiveTimesThePromiseDegradeTheCluster`.
