# Faults of a sick machine

**The problem.** The slowest requests had stopped coming from disks. They came from a node that lost packets, stood still, was
further away or was short of CPU, and neither the simulator nor the benchmark could do any of that to a node.

## Real processes

| option | why, or why not |
|---|---|
| `nft` and `tc netem` | Real packets, but both need root, and the kernel that we test on has no `netem`. Left to the user, as faults "from outside". |
| The chaos test's proxy, for every run | Only reasoned about. It adds two socket hops to every healthy link, so the run would no longer measure the defaults. It does not work on a fleet. |
| **The node does it to itself**, as with its disk | Chosen. One HTTP call works on a laptop, in CI and on a fleet. With no fault, frames pass straight through. |

A program never sees a lost packet, only a late frame with others waiting behind it. `Retransmissions` models that with
Linux's timers: a round trip after the next packet that gets through, or else 200 ms, doubling. The simulator uses the same class.
A starved CPU is real: the node confines itself to one core, and starts busy threads there.

## Does the simulator show what real machines do?

The p99 of the partitions with a replica on the sick node, before any detector for these faults. The real figures were measured at
0f687c9, with `nft` and SIGSTOP. The simulated ones are of 6 nodes, 60 partitions and 4,000 messages a second, so the loads differ.

| fault | real | simulated |
|---|---|---|
| 5% of packets lost | 157 ms | 91 ms |
| stands still for 80 ms at a time | 84 ms | 75 ms |
| 15 ms further away | 37 ms, where it leads | 33 ms |

The simulated loss is the kinder one. The same model in three real processes, with 30 partitions and 2,000 messages a second, gave
176 ms, and stuttering 84 ms: one run of 4 s each, on a busy machine. Ten simulated minutes of 6 nodes at
100 messages a second take 2.5 s.

## The load generator was not quite a stock client

We compared it with what we know of the Java client's behaviour. It was not run beside one. It differed in three ways, all mended:

- After a hint, a producer waited for every answer from the old leader before it connected to the new one.
- A back-off ran its full length, even when the metadata had named a newer leader meanwhile.
- A consumer fetched from a new leader without first asking where its last epoch had ended. This one flattered the server: that
  question waits behind the consumer's open fetch, and the next fetch may have been sent before the answer comes.
