# One leader for kafkajs

## The problem

kafkajs 2.2.4 splits a send by leader, and sends the shares side by side. When it retries, it skips the nodes that have answered, and so drops a partition that has moved to one of them ([UC1](bugs/uc1-kafkajs-drops-a-retry.md)).
It also sends a share that is still unanswered again, under the next sequence number (RA4). Both happen inside the client, and Kafka 4.4 loses messages by the first too. Avoiding the error that sets off the retry cannot work, since a crash closes the connection.

## The design

Metadata tells kafkajs that one node, its gateway, leads every partition. A send is then one request, which is retried whole.

| question | answer | rejected |
|---|---|---|
| Who is kafkajs? | No software name, no handshake but ApiVersions 2, and its own version of the request (`Dialect.shownBy`). | The client ID is the user's. The handshake comes on only one of its connections. |
| Which node? | Rendezvous hashing of the address and the client ID over the nodes that are well (`Gateways`). | "The node that was asked" puts everyone on the first seed, and changes with each refresh, since kafkajs asks any node to which it is connected. |
| And its consumers? | They ask in the same words, so their reads are forwarded (`ForwardedReader`), by the calls that HTTP's readers use. | A fetch's answer could name the leader as the preferred replica. By kafkajs's code it then stays with a dead node for five minutes, and sleeps for `maxWaitTimeInMs` at each move. Not tried. |
| A stopping or sick gateway? | It takes all of a request or none, and the client moves. | After a refusal in part, the retry would repeat what was stored. |

A forwarded partition that is at its end has one long poll waiting at its leader. A fetch leaves such partitions out of its answer, so an idle one costs it nothing. One with messages costs two small calls for its ends, so that the high watermark is as fresh as any other client's.
