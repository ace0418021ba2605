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
| A stopping or sick gateway? | It takes all of a request or none, and the client moves, [unless its send may be split](bugs/ld2-kafkajs-splits-a-batch.md). | After a refusal in part, the retry would repeat what was stored. |

A forwarded partition that is at its end has one long poll waiting at its leader. A fetch leaves such partitions out of its answer, so an idle one costs it nothing. One with messages costs two small calls for its ends, so that the high watermark is as fresh as any other client's.

## What it gains

The real kafkajs ran against three processes on three shared cores: four producers of each kind, each send to six partitions, and a group of two consumers. Each node in turn was stopped, killed, paused for 5 s, and given a slow disk.
The figures are acknowledged messages that were lost, and stored twice, in one run of each build.

| producer | fault | 0.5.0 | now |
|---|---|---|---|
| plain | orderly restart | 3, 0 | 0, 0 |
| plain | kill or pause | 30, 2 | 0, 46 |
| idempotent | all | 57, 0 | 0, 0 |
| transactional | all | 27, 6 | 0, 0 |
| idempotent, shared by three callers | all | 35,445, 4,260 | 0, 0, and 15 sends refused |

The slow disk lost and doubled nothing in either build. A plain producer's retry is stored twice more often, since it is now the whole send.
By the causes, the one leader is what mends the first four rows, whose sends are awaited one by one. The last row needs the comparison with the log too. Neither was run without the other.
RA4's script stored 18 messages twice and lost 15 before, and none of either in 6,703 commits after. Stops and kills of four nodes, of which one held no replica, lost nothing either.

## What it costs

One run of each, on the same busy cores, with one kafkajs process. So small differences mean little.

| | 6 partitions, 0.5.0 | now | 120 partitions, 0.5.0 | now |
|---|---|---|---|---|
| one message acknowledged, p50 in ms | 3.2 | 3.5 | 3.5 | 3.7 |
| and delivered | 3.2 | 3.8 | 3.6 | 4.4 |
| publishing, MB/s | 54 | 49 | 32 | 20 |
| reading a backlog, MB/s | 290 | 221 | 221 | 87 |

A backlog in many partitions is slower, since the consumer has one fetch under way in place of three, and each fetch asks for the ends of every partition that is behind.
A consumer no longer joins its group again at each change of leader: 24 joins during the slow disks became none.

At first a stopping gateway went on serving its consumers, which then crashed on the closed port and restarted. It now answers `NOT_LEADER_OR_FOLLOWER`, and they move.

## A third way to lose

A rolling upgrade from 0.5.0 under the same load still lost messages, as the old nodes name the true leaders. But one shared producer then went on losing whole sends, 6,876 messages, with every node upgraded.

By kafkajs's code, `refreshMetadata` notes its seed's address, waits for the answer, and then gives the seed the ID that is listed at that address. If a closed connection has replaced the seed meanwhile, another node's object gets that ID.
A send to that node then finds no partitions under its ID, goes out empty, and succeeds. That probably accounts for most of the table's 35,445 too.

An empty request from kafkajs now gets `INVALID_REQUEST`. The error is final, since neither a refresh nor a closed connection mends the object.
With that race staged inside the real client, 0.5.0 acknowledged the empty send of 4 producers in 12, and this build refused each of its 2.
