# The controller: one delta at a time, and answers that can be trusted

**The problem.** A command may be sent again after a timeout or a change of controller. It must then not be done
twice, nor be told "already exists" of its own first sending. And none of this may wait for any one disk.

## Decisions

The alternatives here were only reasoned about.

- **Receipts.** Letting the submitter choose the topic's id would recognise a repeated create, but not after
  another client has deleted the topic, and not for other commands. So the verdicts go into the metadata with the
  change, and the last 128 KB of them are kept. A repeat from before that is answered "unknown".
- **One delta under way**, holding every request that has waited. Deciding ahead of the log would need a second,
  speculative copy of the metadata and a way to roll it back.
- **A version is a log offset.** A node that gossip has kept current takes over without reading its disk.
- **A delta names the version that it follows.** If an append whose outcome was unknown turns up after all, the
  one decided without it is ignored, by every reader alike.
- **A node that stays down is marked away in the metadata.** Were that soft state, a restarted controller would
  count the node in again for ten minutes, and redraw the copysets twice.
- **The last 4,096 removed nodes are remembered**, so that one which is still running does not register again. With no
  bound, a fleet that gives each new machine a new id would outgrow a snapshot. One that is forgotten and then started
  joins as a new node: it has no seats, so its old replicas are deleted.

## Pacing moves

With four moves at once for each node, a node with 501 empty replicas drained at 3.4 a second (13 real nodes, a
busy machine): the time goes in waiting for each step's timer, not in copying. It is now eight. In one run with 300
streams and 2,000 messages a second, a seventh node joined, and a node with 130 replicas was drained in 28 s, with
no failed publish in either. That node was then stopped, and another killed and rebuilt; publishes were retried in
those two seconds only, and every acknowledged message was read back once. Nothing was measured with large replicas.

## Bugs

- A move to a node whose disk then froze never finished. It used up its other nodes' allowance, and barred a drain
  of the frozen node, since a stream was never moved twice at once. Found by reading, shown by
  `MovingTest.aNewNodeWhoseDiskFreezesForGoodCanBeDrainedAgain`.
- A node that held nothing could be drained though an earlier drain needed it. Found by random simulation.
- A new node registered only through the founders, so a cluster that had retired them all could not grow. Found by
  reading. It now asks its own seeds too.

## Where each job of the cluster starts

| job | start at |
|---|---|
| [moving leaders and replicas off busy nodes](../docs/managing.md#balancing) | `TrafficBalancer` |
| taking new partitions only as fast as earlier ones get leaders | `CreationThrottle` |
| refusing [commands that come late](late-requests-dated.md) | `CommandOrder`, `LateRequests` |
| holding a deletion or a revocation until the nodes have saved it | `PendingDeletions` |
| committing a command and its audit record together | `cluster.audit` |
| setting aside what [a recovery](../docs/recovery.md) gave up, and returning it | `GivenUpEntries`, `ReturnedWriter` |
| merging a returning node's metadata | `HistoryMerge`, `ValueFamily` |
