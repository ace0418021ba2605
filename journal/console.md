# A console for everyday work

An operator's trial found the console good at showing a slow disk and at little else. It drew at most 16 of a stream's
partitions, so in one outage it hid all seven dead ones. Its charts began empty, so whoever opened it because of an alert
had missed the event. It could not show a whole message, a setting or a consumer group.

## Finding the troubled partitions

| option | cost with 2,200 partitions, and with 98,000 | |
|---|---|---|
| The browser pages through all streams. | 5 requests that each ask every node; 100 to 200 | only reasoned about |
| Every leader describes all its partitions. | 150 KB through the asked node's loop; 6.9 MB | only reasoned about |
| Each node names its suspects, and the gravest 200 are described. | 4 bytes a node when all is well; at most 1.8 KB a node | **chosen** |

A partition whose nodes are all down has nobody to name it, so the asked node adds those whose nodes mostly did not answer.
The second step also drops suspects that were only in an election. The console asks only while the status counts some trouble.

A partition with a replica on a slow node was first flagged in the list of streams. One slow disk among six then flagged
most streams in the list, for something that costs their clients nothing. It now shows only among a stream's own partitions.

## History

Each node already closed its statistics once a second. It now keeps 300 such seconds, and sends 9 bytes for each: 324 KB
from 120 nodes, once, when the page opens. Above 388 nodes fewer seconds are asked for, so the total stays under 1 MiB.

A true p99 for the cluster needs each second's histogram, 100 bytes instead of 2. The chart shows the worst node's p99 and the median
instead. That is also the better figure, since one node's partitions are too few to move the whole cluster's p99.

The other option was for one node to poll the others all the time. That costs something while nobody looks, and the history would
die with that node. The price of the choice is that a dead node's figures are missing, so the rate before its death reads low.

## Messages

The node finds a time with the index that Kafka's ListOffsets uses. The leader returns only the offset of a batch, and the page
passes over the batch's earlier messages as it is rendered, within the memory that it has reserved anyway.

The search for text runs in the browser, on ordinary reads. A search on the node would send less, but would need a budget of its
own for CPU, beside publishes. In the browser 100,000 messages of 100 bytes took 1.3 and 1.8 s in two runs on a busy machine.

Two things failed with large messages. Opening a JSON value of 4 MB took 12.6 s, and the page then stalled for 3.5 s of every 5, because
each redraw indented it again. It is now indented once and its first 200,000 characters are shown until the rest is asked for: 0.6 s, and no
stalls. And reading backward took up to 10,000 messages at a step whatever their size. The step now adapts, and holds about 2 MB.

## Drawing

There is no framework and no build step. Pages describe themselves, and 80 lines bring the document into line, so that a refresh
takes away no focus, selection or click. A library would do the same, but would be the one file in the repository that nobody can review.

`ConsoleOutageIT` gives each of the browser's requests to the real listener of a simulated node, among 120 nodes with 2,000 streams.
Measured there once, with two nodes down, and after 300 simulated seconds instead of the test's 3:

| page | JSON at each refresh, with 67 KB of status | one redraw, with nothing changed |
|---|---|---|
| overview | 26 KB of troubled partitions; 45 KB of history, once | 3.0 ms |
| streams | the same 26 KB, and 21 KB for 50 streams | 1.2 ms |
| a stream of 200 partitions | 57 KB | 5.6 ms |
| nodes | nothing more | 4.1 ms |

It has not been opened on more than six real nodes, or in any browser but Chromium.

## The picture

`docs/console.png` is the second of two runs. The first was taken beside other builds; the load average just afterwards was 97.
Its worst node's p99 passed 20 ms twice, with about 35 ms in the second of the hand-off. For the second run the builds were paused.
