# Fuzzing the peer port

    bin/fuzz stream.PeerFuzzTest 600

The other two targets are in [kafka-bounds](kafka-bounds.md) and [store-design](store-design.md).

A decoder alone would miss what its values do afterwards. So each input gets two fresh nodes on a
simulated network, with calls of each kind outstanding, and is one frame: from a stranger, or on an
open link's control or data connection, with its checksum put right. The seeds are what the two nodes
really say, and the Raft messages, snapshots and repairs that they have no need of. The status and
fault calls are not covered, nor is a node that has yet to join a cluster.

After a stranger's frame the node must still save a publish. An admitted peer is trusted, so its frame
may stop the node on a broken invariant. Neither may cause a hang, or 64 MiB of allocation.

The first run found a hang after 78,938 inputs. A forwarded batch that claimed to be longer than it was
went into a consumer groups' stream, and the coordinator read that offset again and again with no
pause. It now pauses, and the case is a seed. Such a stream still never loads: a forwarding node is
trusted to have checked the batch.

The second run began from the first one's corpus: 132,655 inputs in 601 s on one core of a busy machine,
7,756 edges covered, and no finding. That is few inputs, since each builds a cluster, and coverage
was still growing at the end.
