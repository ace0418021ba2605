# L16: A command that was given up is carried out after later ones

**Found by** the outside audit.

**How it showed.** An operator's change got no answer from a node that was cut off or paused, was made through another, and was then undone. When the node returned,
the first attempt won. A short retention came back and deleted 100 of 100 messages, a new stream was deleted for its namesake, and a revoked right returned.

**Cause.** A node retried for 25 s whether or not its client was there, and a woken node read a request before the end of the connection behind it.
The controller applied whatever came.

**Fix.** A node notes its metadata's version, and then asks the kernel whether the connection is still open (`TcpState`), before every attempt. Whatever the client does after
giving up therefore has a higher version. Receipts name their commands' targets, so any controller can send back a command whose target has changed since its version.
The node repeats it only if the client is still there and the request is under a second old. Otherwise the client is told to ask again, which one that has given up never does.
The version is the one at which the request reached the machine, by the kernel's count. `DeleteRecords` reads the end first, and then looks for its client.

The version alone was not enough, since a woken node may catch up before it reads the request. Neither was the connection alone, since a command can wait between two nodes.

Both together still let through a request that was sent into a cut between the client and the node. The client's kernel delivers it when the cut heals, and sends the end of the connection
only once it has been acknowledged. On real processes that deleted a stream in 3 rounds of 3. So a change now has the kernel acknowledge it at once, and waits two round trips before it starts (`ClientProbe`).
A grant may be on its way when its rule or user is deleted, and there is then nothing to find. So a deletion first touches the user's account at the controller, or everyone's
if it may concern several, and only then looks for what matches. The grant has by then either been made, and is found, or it is overtaken.
A command for a stream that has been made again is told to ask again, and not that there is none.

**Test.** `LateGrantTest`, `ClientProbeTest`, `LateCommandTest` (each kind of command, a change of controller, level 1), `LateRequestTest`, `LateDeleteRecordsTest`, `NodeAwayIT`.

**Cost.** One system call for each attempt and each new connection. A change waits a millisecond and two round trips, unless its connection ended such a wait within 200 ms. Without Netty's native transport it waits 61 ms. A deletion of rules or passwords takes one more round at the controller. Commands for one target take a round each, where they shared one. A command that changes nothing is now written to the controller's log, unless it is a creation.
A client must stay connected until it is answered. A request that has waited over a second may get 503 or `NOT_CONTROLLER`. The new fields are ignorable, so no feature level is needed.

**Left** (most of this is closed by [dating a request](../late-requests-dated.md))**.** A request that a proxy delivers late, on a connection that it keeps open, looks the same as a new one (`requestThatAProxyDeliversLateOnAnOpenConnectionIsNotCarriedOut`).
In one run a client sends it, gives up, and makes a later change elsewhere, and the proxy then delivers it. In the other, the later change comes first, and a client that is waiting then sends the same bytes.
The node receives the same at the same moments, and must carry out the second. Only the client could tell them apart, and Kafka's requests carry no version or deadline for that.

A proxy cannot fake a round trip to the client, so two partial rules were considered, and not built. One refuses each change once, and carries out only its retry. The other dates a change from the connection's previous answer, and refuses it if its target has changed since.
Both refuse ordinary requests, such as the deletion of a stream that another client has just made, and clients that do not retry would fail. Neither protects an HTTP request that is the first on its connection, unless every such request is refused.

The check of the promises later saw this rest with no proxy. A client stopped waiting for a commit, left that connection open, and committed a later offset on another. The node read the two in the other order, and the offset went back.
With all nodes paused for 1.2 s that happened 6 times of 6, and never if the first connection was closed. Two open connections that both await an answer look just like two clients, for whom either order is right.

A narrower refusal, for admin clients that never retry, let a late deletion through after 8,000 other changes, since it took forgotten receipts for no change (TJ8, found by a tester).
That refusal was undone, because it also turned down such a client's own calls. So TJ8 is part of what is left of L16.

**In 0.6.0.** librdkafka's admin calls are dated like others', with one narrowing for a client that never retries: its deletion is in doubt only if the stream was deleted and made again. So it can still delete what another client has just made or altered. It is told that one stable node is the controller, so that its own calls share a connection. kafka-python's deletions, which it retries, follow the same rule.
Its other calls stay dated by arrival. It picks a node for each, so "lower, raise, lower" from one program is the same bytes as a late request. To close the connection, as proposed, would fail that plain use. A proxy that connects late is still undecidable for a client with no handshake.

## A connection that a proxy opens late

An answer is the only round trip that a proxy cannot fake, so a request that follows none can be of any age (`Call.isUndated`). It is refused if another connection has ever changed its target, and the refusal dates its retry.
On real processes, kafkajs gave up a deletion, which was then delivered on a new connection. Release 0.5.0 deleted the stream, and this one did not. Its plain deletion still works.

I wanted that rule for every client and call. These trials narrowed it.

| tried for | result |
|---|---|
| every client | Tests whose clients have no handshake and no retry failed, as such programs would. sarama, by its code as remembered, opens a new connection after `NOT_CONTROLLER`, and could never pass. Its versions can equal kafkajs's, so the rule goes by the default client IDs. |
| kafka-python's other calls | With no fault, 2.3.0 made its first `alter_configs` on a new connection, in two programs of three. It got error 41 in its result, and raised nothing. |

A deletion of all records had been dated only by its arrival. Java's is now dated by its connection, since 3.8.1 and 4.4 retry it. That cost 4.4 about 140 ms on an idle connection.
A deletion up to a given offset removes only what its client named. Other clients' deletions of all records were not tried, and are as before.

What is left is in [the guide](../../docs/compatibility.md#late-admin-calls), and stays a known issue. **Tests.** `LateConnectionTest`, `LateDeleteRecordsTest`.
## Every client's first request is doubted

A review proposed one rule: a request with no date is two minutes old. It is now in force for a topic's deletion and settings (`Call.submitDeletion`), with one addition.
By its source, sarama 1.38.1 connects again for each of five attempts, 100 ms apart. Under the bare rule it could not delete a topic for two minutes after another connection had made it.
So a refusal dates the same client's same change for 5 s, on any connection (`RefusedChanges`), and a client with no handshake is told of one stable controller.

| part of the proposal | why not |
|---|---|
| two minutes for kafkajs's and kafka-python's default IDs too | They are doubted at any age, and for any number of copies. That would be given up. |
| kafka-python's other calls | The trial above stands: it raises nothing at the refusal. |
| grants and quotas | They delete no messages, and each refusal can fail a client that never retries. |

**Cost.** A client with no handshake that does not retry, as sarama's `AlterConfig`, gets an error for a shorter retention within two minutes of another connection's change. A node that has started since, or has seen very many changes, counts earlier ones too.
kafka-python with its own client ID finds that error only in its result. sarama was only read, and its requests played in the simulator. Real kafkajs and kafka-python 2.0.2 with their own client IDs made, changed and deleted topics with no error.

At first the rule also refused a new librdkafka admin client (`PythonClientsIT`): the node had not counted its request as following the handshake's answer. A request that is lent to the control loop stays in the connection's buffer, and its answer can leave first. Bytes that came just then got that request's date. A trace of the real client showed this on several connections.
For a while any connection with a handshake counted as dated. A reviewer, a model, saw that this let in a late deletion that was sent together with its ApiVersions. So that is undone, and the lent request no longer counts as waiting.
`LateConnectionTest.aHandshakeDatesNoDeletionThatWasSentWithIt` and `anAnswerDatesADeletionThatComesWhileTheControlLoopHasARequest` show the two.

**What is left.** For these clients: a request that is held until two minutes after the later change, and two late copies within 5 s. The second is byte for byte sarama's retry.
