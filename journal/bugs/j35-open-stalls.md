# J35 to J54: Stalls that are still open

**Found by** models, in the project's own tests and checks of releases. None loses data, and none is fixed.

| bug | cause | test |
|---|---|---|
| J35 | A node that lost power beside a dead one sees just what it would if it had saved a message with that node, and had then been rolled back. To serve would risk a loss. | `StallsTest` |
| J36 | Only the controller can tell a power cut from the rollback of a clone's witness. Without that check `RestartModel` loses a message. | `StallsTest` |
| J39 | Two nodes that are off look the same as two on which the controller was recovered. | `StallsTest` |
| J37 | A final refusal needs the controller's word that no limit was raised. To ask the partition instead would reopen [W6](w6-unconfirmed-metadata.md): replicas that are cut off together see the same as in `nodesThatAreCutOffTogetherDoNotRefuseByAnOldLimit`, where a client may have read the new limit. So it was not built. | `MissedSettingTest` |
| J38, expiry | A dead controller looks the same as one that has lifted the retention out of reach. | `StallsTest` |
| J40 | librdkafka before 2.1 leaves a dead follower only after [five minutes](../follower-reads.md), or a change of leader. A connection that has never fetched shows no rack, so to name a false leader there would mislead producers and tools too. | `FollowerReadTest` |
| J44 | A device that has left memory is [looked for in the log](j44-new-device-waits-for-a-search.md). | `ForgottenProducerTest` |
| J45 | A starved consumer [connects again](w4-stuck-thread-says-nothing-new.md) to a node whose control loop is stuck. Only that loop closes sockets. To shut the port from another thread was [tried, and undone](j45-stuck-node-accepts.md). | `ClientPortsTest` |
| J46 | A node that has left its mark with a peer keeps no copy, or a clone could use one and the original the other. No fix is possible while marks are left: the restarted node sees the same as if a clone had fetched the mark, saved a message with its holder, and died with it. To leave none would make every reboot wait instead. | `StallsTest` |
| J48 | Every replica compares logs and holds an election, which takes CPU. With tasks 250 times slower, the first link alone took 5 s among 2,000 partitions. The two nodes also lose that link now and then, since only three or more can share noise. No fix was tried. | `StallsTest` |
