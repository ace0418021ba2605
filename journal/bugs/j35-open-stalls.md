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
| J46 | A node that has left its mark with a peer keeps no copy, or a clone could use one and the original the other. No fix is possible while marks are left: the restarted node sees the same as if a clone had fetched the mark, saved a message with its holder, and died with it. To leave none would make every reboot wait instead. | `StallsTest` |
| J48 | Every replica compares logs and holds an election, which takes CPU. With tasks 250 times slower, the first link alone took 5 s among 2,000 partitions. The two nodes also lose that link now and then, since only three or more can share noise. No fix was tried. | `StallsTest` |

## The two histories of each wait

In each row the nodes that are up have the same disks, memories and messages in both histories. To go on is right in the first and wrong in the second, so they wait. A second model has [tried to refute them](../limits-checked.md#the-waits), and several fell in part.

| bug | the innocent history | the other | what going on would do |
|---|---|---|---|
| J35 | C dies. Later A loses power, and starts. | C is cut off from B only. A and C save a message, C dies, and A starts on a snapshot from before it. A kept talking to B, but had yet to send it that message. | A and B give that offset out again. |
| J36 | C has been out for 3 s. All lose power, and A, B and C start without the controller. | C is out. A is cloned, the clone has its start recorded by the controller, and saves a message with B as its witness. B goes back to before that, and the original A, B and C start. | No log has the message, and the three serve. Only the controller has the clone's start. |
| J39 | Five nodes are killed, and three start. | While those three were down, the other two were started, recovered with `--lost`, took publishes, and were stopped. | The three acknowledge in a history that was given up. |
| J46 | A stops while C is down, and leaves its mark with B. B dies. A's process starts again, and so does C. | After the stop, a clone of A fetches the mark from B, and saves a message with B. Both die, and A's process and C start. | A and C give that offset out again. |
| J37 | The controller is dead, and a message is over the limit. | The controller is only out of these replicas' reach. It has raised the limit, and the producer has read the new one. | A message that is allowed is refused for good. |
| J38, expiry | The controller is dead. | It is only out of reach, and has answered a longer retention as done. | Messages that should be kept are deleted. |
| J38, users | A node restarts and reaches no peer. | It was declared dead meanwhile, and a user was then deleted, which was answered as done without it. | The deleted user is let in. |
| J41, producers | A new producer without idempotence asks where the leader is, and the leader is full. | A producer that has batches on their way to the leader asks on another connection. | Its forwarded batches overtake those. |

**What each argument assumes.**

- J35, J36 and J46 assume that a volume may have been rolled back or cloned, and J39 that an operator may have recovered. `--restart-wait` and `keelson node vouch` say that neither is so.
- J35 has no third party. A witness is a record that B made before the message, and with three nodes A and C are a majority without it.
- J36 takes two faults of volumes, which [the rule for clones](../clones.md) promises to survive.
- J46 could be exchanged for a commoner wait, by leaving no mark. A stop cannot know whether a reboot follows.
- J37 and J38's expiry assume that a raised limit is done once the controller has it. If it were done, and shown, only once each partition had it, those partitions could decide alone. Such a change would then wait for every partition that is down.
- J41's consumers and J40 have no such argument. Consumers could be served through another node, as kafkajs's are. For J40, a leader could hand its partition off when a follower dies to which it has sent such a client. Neither was built.
