# UC1: kafkajs's send succeeds without some of its messages

**Found by** a tester, which is a model.

**How it showed.** In an orderly restart, a `send()` to six partitions succeeded, though the stopping node's share was never stored. So it did on 0.4.0.

**Cause.** When kafkajs 2.2.4 retries a send, it skips every node that has answered (`responsePerBroker` in `sendMessages.js`). So any retriable error or closed connection drops a partition that has moved to such a node. A sick or stopping node gave that error on purpose, to send producers to the leader.

**First tried.** A sick or stopping node forwarded kafkajs's batches, and gave no error. Two of three orderly restarts still lost part of a send, in the node's last moment.

**Fix.** kafkajs is told that [one node leads every partition](../one-leader-for-kafkajs.md). That also ends RA4, in which a retry sent another node's unanswered share again under a new number.

**Tests.** `GatewayTest`, and `MovingProducersTest.kafkajsLosesNoShareOfASendInANodesLastMoments`.

**During an upgrade from 0.5.0** the loss remained, and no new node could end it: a client can get its metadata from a node of 0.5.0, and retry there. It ended when [an upgrade came to roll only from 0.6.0](../rolling-from-0.6.0.md). `MigrationIT` shows that no node links to one of 0.5.0.
