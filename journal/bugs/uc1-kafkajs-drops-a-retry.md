# UC1: kafkajs's send succeeds without some of its messages

**Found by** a tester, which is a model.

**How it showed.** In an orderly restart, a `send()` to six partitions succeeded, though the stopping node's share was never stored. So it did on 0.4.0.

**Cause.** When kafkajs 2.2.4 retries a send, it skips every node that has answered (`responsePerBroker` in `sendMessages.js`). So any retriable error or closed connection drops a partition that has moved to such a node. A sick or stopping node gave that error on purpose, to send producers to the leader.

**Fixed in part.** Such a node forwards the batches of a client that gives no name and uses version 7 of Produce.

**Cost.** Those clients stay slow at a sick node until they refresh their metadata.

**What is left.** A send still loses messages if a node fails during it, or is in the last moment of its stop. With three busy producers, two of three orderly restarts still lost part of a send.
That build had [a fix for TY2](ty2-kafkajs-stuck-at-restart.md), which made the moment longer in a transaction, and was undone.
Metadata could name one node as the leader of all partitions, so that a send is one request. That was not tried: kafkajs's consumers ask in the same words, and need the true leaders.

**Tests.** `MovingProducersTest.sickOrStoppingNodeForwardsForKafkajsAndSendsOthersToTheLeader`. `kafkajsLosesNoShareOfASendInANodesLastMoments` is expected to fail.
