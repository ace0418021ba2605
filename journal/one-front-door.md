# One front door

**Problem.** `ProduceApi` and `PublishRoutes` each looked up the stream, checked the right and the batch, asked whether a refused batch had been saved before, and decided whether a refusal was final.
Each fix was made twice, MQTT would have been a third copy, and the simulator's random runs used none of it.

| shape | objects that a publish adds | |
|---|---|---|
| a call with a list of batches and a callback | a request, and for each batch a value, a result and a lambda | The plainest to read. But Kafka's listener must also hear of each batch in its turn, to recognize retries. |
| **two classes that a listener extends** | none over Kafka, which had an object for the request and one for each batch; two over HTTP | The steps are hooks, so a reader goes back and forth between two files. |

Only the second was built: `Publication` and `OfferedBatch`. A refusal is a `Refusal`, with one of Kafka's error codes, since the checks of a batch already gave those.

**What stays in a listener.** How a producer is named, since the keys are stored. Kafka's leader hints and sequence errors. HTTP's second round for a batch that overlaps what is saved.
How a client is made to wait for its quota and for room for its bytes, since that comes before a request is read: Kafka mutes the connection, and HTTP answers 429 or 503. The meter and the line are the door's.

**Measured.** The leader's shard threads, in a cluster of three on a busy machine, for messages of 100 bytes. Two windows of 40,000 publishes each, read from `jcmd Thread.print -e`.

| for each publish | 0.3.0 | with the door |
|---|---|---|
| Kafka: bytes allocated | 2,962; 2,883 | 2,936; 2,962 |
| HTTP: bytes allocated | 7,313; 7,261 | 7,392; 7,392 |
| Kafka: CPU, µs | 19; 18 | 15; 15 |
| HTTP: CPU, µs | 46; 46 | 36; 40 |

The builds ran at different times, and one build's CPU varied by a third, so that shows no gain. No publish changes threads more often than before.
HTTP first allocated 7,750 bytes. Making the view of a batch's header only where it is read, and no lists for absent headers, took most of that back.

**Wrong guesses.**

- The code was expected to shrink. `ProduceApi` went from 626 lines to about 310, but `PublishRoutes` hardly changed, since most of it words answers. With the table of dialects and [the rule for stale metadata](one-rule-for-stale-metadata.md),
  the main code grew by about 290 lines. Less had been written twice than it seemed.
- The simulator's first listener ignored `onWait`, and sent a refused batch on late. 15 seeds of 60 failed, most by `CALLS_KEEP_THEIR_ORDER`. The others demanded progress through a node that was still starting, which no real listener offers.
  The checks were kept. A batch still goes straight to its partition if its node is starting, lacks the stream, or would refuse it for having no key. So random runs reach none of the door's refusals, and scripted tests cover those.

## The classes

| class | does |
|---|---|
| `FrontDoor` | has the node's quotas, and the lines in which publishes wait while it is congested |
| `SignIn` | gives a client its `Identity`, which decides its rights |
| `Publication` | takes a request's batches to their partitions, in order |
| `OfferedBatch` | checks the right, finds the stream, checks the batch, and gets its `Outcome` or a `Refusal` |
| `MessagePublication` | chooses partitions by key, and builds the batches, for HTTP and MQTT |
