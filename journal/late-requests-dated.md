# A request is no older than its connection's last answer

This closes most of what [L16](bugs/l16-late-commands.md) had left.

## The problem

A node knew that a request was given up only by the end of its connection. Two commits on two open connections to a paused node were both acknowledged, and the earlier won, 4 times of 4.
A change that a proxy delivered late looked new.

## The options

| option | what it misses, or costs |
|---|---|
| Order requests by their arrival, as the kernel gives it | It fixes the paused node, and nothing that is delivered late. |
| Refuse every rewind and destructive change once, and obey its retry | Nothing marks a retry. A consumer that commits by itself never sends the same offset twice, and some admin clients never retry, so they could never delete a topic. |
| Have `LateRequests` count by connection | It tracks groups and members, not offsets. Processes that share a group but not a partition would keep sending each other's commits back. |
| **Date a request by its connection's previous answer** | An idle connection is refused once if another has changed its target meanwhile. |
| **Let the request name a version** | Exact, but only HTTP can carry it. |

The last two were built. The others were only reasoned about.

**Dating.** A client that waits for its answers cannot have sent a request before the previous one was answered, or before it connected. The request is *in doubt* if another connection has changed its target
since then. The refusal is itself an answer, so the retry has a later date, and no node has to recognize it. Stock Kafka clients begin with ApiVersions, and TLS with a handshake, so their changes are never first on a connection.

- For commands, the node looks through the receipts that it has anyway (`CommandOrder.mayUndoOthers`).
- An offset's record held the node that took the commit. That field now holds a hash of the connection, so the next coordinator can judge too, with no new format. The request's age travels in an ignorable field.

**Naming a version.** A stream's ETag is its id and the metadata's version. With `If-Match` that version becomes the command's basis, which the controller already checked against its receipts, so this also works
under a controller of 0.3.0. A version in each `Topic` would give stable tags, but needs a feature level. A hash of the settings would miss the usual story, in which a retention is lowered and then put back.
A group's tag is a hash of its offsets, and its requests are dated as well.

## What the clients do with the refusal

On three real nodes, each client connected, another connection changed the target, and 1.3 s later the client made its change.

| client | rewinding commit | group's deletion | lower retention | topic's deletion |
|---|---|---|---|---|
| Java 4 | retried, 124 ms | done | done, 138 ms | done, 167 ms |
| kafkajs | done | **failed** | done | done |
| kafka-python 2.0.2 | retried, 129 ms | done | **error 41 in its result** | done, 195 ms |
| librdkafka 2.0.2 | consumer: retried, 115 ms; admin: **failed** | **failed** | **failed** | **failed** |

I had expected librdkafka's admin calls to share the consumer's retries. They have none. To stop a consumer and then reset or delete its group is ordinary use, and offsets can be committed again.
So those calls are dated by their arrival, and then all succeeded. Messages cannot be had again, so the last two columns at first kept their error.
That broke programs with no second actor. kafka-python picks a node for each call, so one admin had 4 of 8 changes refused, and raised nothing. librdkafka could not delete a topic that its application had just made.
So these two clients' changes are dated by arrival too, as in 0.3.0 (`CHANGES_METADATA_ONCE`). The price is that one which is delivered late on an open connection is still carried out.

Two more exceptions keep ordinary programs working. What only adds, such as a stream's creation or a new rule, puts nothing in doubt but that stream's deletion: clients often create on one connection and configure on another.
And settings that keep as much are never in doubt. Otherwise a client that lowered a retention for a moment could fail to raise it again.

## What failed

- A narrower refusal for librdkafka and kafka-python, only after another connection had replaced the stream or made it keep more, was built and undone. One admin client uses several connections, so its own earlier call got its next one refused, and kafka-python raised nothing (`PythonClientsIT`). To exempt a client's own connections would exempt the late request too.
- The first rule refused a forward commit that had merely waited for a new coordinator (`MovingCoordinatorTest.deposedCoordinatorTellsNoStaleOffset`), because the groups' clock stands still between coordinators.
  A request that was under 0.2 s old when its node took it may now always move an offset forward.
- I deleted the rule that a forwarded commit must not lower another node's offset. `commitThatAPausedNodeHeldDoesNotUndoLaterOnes` failed, and a node of 0.3.0 sends no age. It stays for requests with no date. Only the `held` flag went.
- The mark "only added" counted as a receipt's 501st target, so a slow creation of 600 topics was overtaken by its own first part, and Java's retry then heard that the topics existed.
  `AuditIT` failed only on a busy machine, and I first blamed the load. Under the same load, 5 of 10 creations failed with the mark, and 0 of 16 on builds without it.
- The longer envelope took a deletion of many groups past `RequestCostTest`'s 2,000 steps for each, to about 2,100. It was still linear. One-byte numbers and plain names in audit records now take a shorter way, which leaves only a few percent to spare. The envelope is still a quarter of the cost.
- `ClientProbe` cannot go: it also guards publishes, and the changes that are dated by arrival. Nor can `LateRequests`, which covers joins, leaves and subscriptions, and the time between two nodes.

## Tests

`LateCommandTest`, `LateGroupRequestTest`, `StaleNodeOffsetsTest`, `ConditionalChangeTest`, `DeletingCommandsTest`.

## Left

With no `If-Match`, a request that a proxy delivers on a connection that it opens late is the same as a new one (`requestThatAProxyDeliversLateOnANewConnectionIsNotCarriedOut`).
No server can decide this. Take two runs. In one, a client sends a change at noon and gives it up, a second client undoes it, and at one o'clock the proxy connects and delivers the first. In the other, the first client sends the same bytes at one o'clock, and waits.
Every node receives the same bytes at the same times, and the proxy holds the connection open in both. The second must be carried out, so the first is too, unless every such change is first refused, which clients that never retry cannot survive.
The same two runs, on a connection that is already open, cover those clients. What is carried out is what an authorized client did ask for, and the audit log has it with its time and address.
The same holds for the second of two late requests, if it arrives after the answer to the first. Changes of nodes, quotas and the feature level have no tag, and are only dated.

## Which requests are dated by their arrival

A change with no `If-Match` is dated by its connection's previous answer, or its opening. These are dated by their arrival instead, and so are never refused as late:

- a creation, and settings that keep as much as before;
- requests about a group's members;
- kafka-python's admin calls, but for a deletion of topics ([until 0.6.0](bugs/l16-late-commands.md), all of its and librdkafka's);
- librdkafka's commits from outside a group, and deletions of groups or offsets by any client but Java's, for the same reason.

A command names the version at which its client was last seen waiting and allowed (`Requester`). The controller sends it back if its target or its user's
account has changed since, which the receipts show (`CommandOrder`). The node then asks the operating system whether the client is still connected, authorizes it again, and
repeats the command. Coordinators do the same for groups (`LateRequests`). A request is no older than its connection's previous answer. If another connection has changed its target since then, or since the version
in its `If-Match`, only the client may repeat it. A deletion or a revocation stays among the `PendingDeletions` until the nodes that
`DeletionRules` names have reported a checkpoint with it.
