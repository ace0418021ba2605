# What a connection can make a node hold

All timings are from a 32-core machine that other builds were using (load average 25 to 55), so they are rough.

## The problem

An audit ended a secured node with 913 TLS connections, no credentials and 12 MB of unfinished HTTP requests. The lobby
counted connections, and Netty limits headers to 8 KiB. The wrong guess was that a head weighs what it took to send:
2,600 headers of five bytes are some 300 KB of objects. Pipelined requests did the same, since Netty's decoder parses a
whole read before anyone can stop it. Reading the code for more of the kind found these:

- Part of a TLS record kept the whole buffer that it was read into, up to 128 KiB.
- The TLS engine keeps an unfinished handshake message, and queues an answer to each request for a new key.
- A closed connection's handshake stayed in the workers' queue, and its request stayed with a waiting reader or publish.
- A caller on the peer port could send 32 MB frames after any first frame, even one that was turned down.
- Rendering a message for HTTP made five copies of it, and the page was weighed only afterwards.
- A batch's body was kept until its answer, in case it overlapped. So uploads to a stalled partition filled the budget for bodies.

## The choices

| question | chosen | instead of |
|---|---|---|
| How is a connection's own memory bounded? | It is measured, and connections are closed when the sum is too large. | A worst case for each: 30,000 times 50 KB is more than a node has. Waiting: half a record is freed only by reading more. |
| Who is closed? | Those above an ordinary size, and then the oldest. | The oldest alone: a few fat connections a millisecond would push out every honest one. The largest alone: among silent connections, the honest handshake is the largest. |
| When does a client count against the limit on connections? | From sign-in. | From accept: at 256 MB, strangers alone could have filled the limit. |
| When is a body charged? | All of it, before it is read. | As it arrives: bodies that each hold part and wait for more never finish, so they had to be refused. |
| And a body that a second round may need? | It is dropped as soon as another wants the room. That rare second round is then a 503. | A share for each partition: the stream layer has one already, and knows which are stalled. |

The options on the right were reasoned about, not built. A connection's account is charged in the same call that grew its
buffer, so it can be ahead of the budget by one read. What the TLS engine holds is an estimate: eight times its control records.

Two things were built and failed. Readers first waited for room strictly in order, and an existing test caught that each
stalled one then costs those behind it 2 s. Now the room that an eviction makes goes to the newest. And once pipelined requests
no longer ended the node, 2,000 connections ran one each in every cycle, and other clients' p99 was 176 ms. Taking turns, 32 to
a cycle, made that 23 ms. No test holds that pace, since the simulator gives a cycle no cost.

## Results

| attack | before | now |
|---|---|---|
| 2,000 strangers with unfinished heads | out of heap after 913 | lives; others' p99 is 16 ms |
| 2,000 strangers who pipeline | out of heap | lives; p99 23 ms and 85 ms in two runs |
| 40 uploaders to stalled partitions, and 20 publishes to a healthy one | 3 refused | none refused |

These ran only afterwards, on secured nodes with the least memory (256 MB). No node ended, and a client that
connected, signed in and published every 100 ms was never refused.

| attack | that client's worst wait |
|---|---|
| 2,400 unfinished handshakes, on each of the three ports | 3.7 s on its own port, in the kernel's queue; 0.04 s on the others |
| 2,400 strangers with 8 KB heads; 2,000 who pipeline large files and do not read | 0.05 s; 0.06 s |
| 3,000 users with long polls and 8 KB heads; 3,000 with half a TLS record | 0.10 s |
| 5,000 connections from one address, where 4,161 fit | 0.07 s |
| 400 uploads that announce 8 MB and stop | 0.06 s |
| 24 uploads of 8 MB at once, raw and as JSON: all saved | 0.08 s; 0.41 s |
| 100 readers of 8 MB messages; 300 who do not read | 0.26 s; 0.09 s |

On the leader, all hundred readers were served. Through another node, 3 to 42 of them got a 503, since a leader rations the
reads that it sends to other nodes and a reader gives up after 5 s of refusals.

An idle HTTP connection with TLS measured 7.5 KB of heap, and 8.4 KB with an event stream; 9 KiB is charged. A 1 KB HTTP publish
cost the leader 44 to 50 µs of CPU before, and 46 to 50 after (`wrk`, 100 connections).

## What is left

The shares on the heap add up to about one and a half heaps. Those above were safe when filled alone, and strangers reach little of them, but
nothing stops signed-in users from filling all at once. Shrinking every share would cost all ordinary loads, so the remedy
is [one account for the heap](node-heap-account.md), built since, from which the budgets borrow. Memory is also shared by connection, and not by user.
