# Rates and clients

**The problem.** A model that tried 0.5.0 as an on-call would found the hot stream only with its own PromQL, and never its sender. Nothing listed MQTT's clients or sessions.

| choice | instead of | because |
|---|---|---|
| A connection counts in plain fields, and the control loop walks them every five seconds. | a shared counter for each user | Each publish adds two numbers, and shares no cache line. Without sign-in all clients are one user, so only a connection's rate names the sender. |
| A stream's rates come from the counters that the balancer has. | counting at the front door | That would need a table of streams on the path of a publish. The price is that reads from followers are left out. |
| Metrics are gauges of each node's 50 busiest, and one of the rest. | counters | A name that enters or leaves the 50 would make a counter of the rest jump. |
| Each node walks its clients for each question, a thousand in a cycle, and answers with one page. | an index by name | An index costs every connection and every session, for a question that is asked a few times a day. |
| A session is ended by claiming it with a clean start. | a new request to its keeper | Takeover, the will and shared subscriptions then follow rules that are tested already, and nothing new is stored or sent. |
| The console and the command sort groups by lag. | the node sorting them | No node knows a lag: it takes the group's coordinator and each partition's leader. |

The cost to a publish, and a search among a million sessions, were not measured.

## A trial from the guides

A model that had built none of this, and had read no code, took the on-call's questions to three real nodes with no sign-in, under about 290 messages a second from kcat and Mosquitto's clients. It did not open the console.

| question | how it went |
|---|---|
| Where is parcel 7? | `keelson get` answered at once. |
| Its history between two times? | The guide named `--from` and `--to`, but gave no form, and `08:00` and `2h` were refused. The answer has no times without `--json`. The example now has both. |
| What is busy? | `keelson top` agreed with the load, except that searches by key raised a stream's rate out sixfold. The guide now says that they count. |
| Who is connected? | MQTT's clients were right. Most Kafka connections [had lost their client ids](bugs/defaults-and-client-ids.md). |
| Disconnect one | The example's `trucks:truck-7/cab` did not show what a name is made of, and `truck-7` failed. The error said what to give. `ANONYMOUS/` also closes the command's own HTTP connection, so that its outcome is unknown: that is still so. |
| 30 days for all new streams | `keelson defaults set --retention 30d` worked at the first try. |
