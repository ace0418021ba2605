# Sockets: epoll or io_uring

A publish costs a node one read and one write of a socket, and with one message a request those are a large part of
its CPU time. io_uring can do many of them in one system call, so I expected it to be clearly cheaper.

## The test

A server of one thread, on Netty 4.2.21 and Linux 7.3, reads requests of 1,024 bytes and answers each with 60. Its loop
works in cycles of 1 ms, and is deaf to its sockets in between. It has pooled buffers, and flushes after each read.
With io_uring a cycle has two turns of the loop, so that what the first queued is submitted before the pause. A client
in C sends 35,000 requests a second over loopback, each on a random one of 10,000 connections.

Two servers ran at the same time, so that both met the same noise: four cores of a virtual machine that had other work.
Each figure is the CPU time of the server's whole process for a request, in µs, over 2 s. They are rough.

| pair | epoll | io_uring | io_uring with a ring of provided buffers |
|---|---|---|---|
| 1 | 20.8; 20.8; 20.4 | 21.1; 22.1; 21.7 | |
| 2 | 15.1; 15.8; 19.8 | | 19.2; 19.1; 17.7 |
| 3 | | 16.6; 19.3; 19.0 | 15.1; 17.7; 18.6 |

In six earlier pairs the cores were so overloaded that requests waited 30 to 120 ms, so the cycles were not 1 ms. There the
loop's medians were 18.5 µs for epoll, 16.1 for io_uring and 16.5 with the ring. So io_uring may save a tenth when a turn
has a great many sockets.

## The choice

Epoll stays. At this pace the difference is smaller than the noise between runs. The likely reason is that most of the time
is TCP's own work, which on loopback includes the receiver's, and not the entry into the kernel. io_uring would also be a
second native library, and container runtimes commonly forbid it, so epoll would have to stay beside it.

Not measured: a real network card, a polling kernel thread, and sends without a copy.
