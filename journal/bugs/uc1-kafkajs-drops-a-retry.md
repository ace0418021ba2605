# UC1: kafkajs's send succeeds without some of its messages

**Found by** a tester, which is a model.

**How it showed.** In an orderly restart, a `send()` to six partitions succeeded, though the stopping node's share was never stored. So it did on 0.4.0.

**Cause.** When kafkajs 2.2.4 retries a send, it skips every node that has answered (`responsePerBroker` in `sendMessages.js`). So any retriable error or closed connection drops a partition that has moved to such a node. A sick or stopping node gave that error on purpose, to send producers to the leader.

**First tried.** A sick or stopping node forwarded kafkajs's batches, and gave no error. Two of three orderly restarts still lost part of a send, in the node's last moment.

**Fix.** kafkajs is told that [one node leads every partition](../one-leader-for-kafkajs.md). That also ends RA4, in which a retry sent another node's unanswered share again under a new number.

**Tests.** `GatewayTest`, and `MovingProducersTest.kafkajsLosesNoShareOfASendInANodesLastMoments`.

**During an upgrade** the loss remains, and no new node can end it. A client can get its metadata from a node of 0.5.0, split a send between two such nodes, and retry there, without reaching a new one. [The guide](../../docs/upgrading.md#one-node-at-a-time) has the step.
