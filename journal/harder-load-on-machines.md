# 8,300 messages a second for each node, on separate machines

**The question.** At the fleet's 2,900 a second for each node, [most of the wait on separate machines is the machines' own](floor-on-machines.md). Does that hold at 8,300, a twelfth of 100,000, or does something of Keelson's then queue?
One machine cannot say: its loopback costs next to nothing, and here each packet takes CPU from the node's own four cores. It takes twelve nodes to give each as many peers as in a large cluster.

Twelve nodes of four shared cores and four load machines of eight ran `bin/fleet` once, on 2b926cc1 with transactions switched on. The settings were `FLEET_RATE=100000 FLEET_PRODUCERS=9000 FLEET_STREAMS=600 FLEET_WARMUP=45 FLEET_SECONDS=40`, with one disk at 2 s from second 15.
There was no TLS, and one reader. The check of every message passed. The bare C model followed on the same machines, once for each row. Times are in ms.

| | median | p99 |
|---|---|---|
| a bare round trip, just before | 4.2 | 12.0 |
| the same beside the load, in the fault | 4.8 | 17.7 |
| the slow node's streams, before the fault | 17.0 | 40.3 |
| **the same, in the fault** | **22.0** | **65.0** |
| until a consumer has the message, in the fault | | 100 |
| the model with two followers; with one | 19.3; 21.4 | 43.2; 49.2 |
| the same, gathering for 0.6 ms | 19.1; 21.1 | 37.1; 42.0 |
| the same, with one sync at a time | 16.2; 18.4 | 40.0; 46.7 |

- **20 ms is missed by far, and so is twice the bare p99 and 4 ms.** The model misses both too. Keelson's median is the model's, and its p99 in the fault is a third higher, under an uneven load where the model's is even.
- A node's machine had 2.4 cores busy, of which Keelson used 1.1. The rest was presumably the tunnel that carries these machines' packets, 18,000 a second. The host took another 0.1, and up to 0.4.
- A follower's answer took a mean of 10.5 ms: a round trip, 1.9 of waiting for a sync to begin, and 3.1 for the sync. Mailboxes took 0.3, and nothing queued before the log. So the one wait that is Keelson's own is that for a sync.
- The nodes from which the host took most had the longest commits: 15 ms where it took a quarter of a core, and 7 where it took none.

The run with 120 nodes was to follow once twelve pass. They do not, and more of these machines would show only the same network, so it was not made.
