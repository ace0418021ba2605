# N43: A node stops when another program takes its disk's last byte

Found by: a tester of the core, on real processes.

**How it showed.** `fallocate` filled a busy node's disk at a stroke, and the node stopped with "No space left on device", though flushes are meant to wait for room. That happened in 3 of 24 fillings. Nothing was lost.

**Cause.** A flush reads the free space once, and then writes in steps. The room went between the look and a write, and any failed write stopped the node. Checkpoints and new log files have the same gap.

**Fix.** Once the store is open, a write or a new file that is refused for lack of space, on a file system that is indeed full, waits for 4 MiB of room and is made again (`RoomWait`). The log says so.
Such a write has lost nothing. Any other error still stops the node, and so does a failed sync, which is where some file systems report that they are full.

**Test.** `RoomWaitTest` has the rule. Filling a real file system needs root, so that was done by hand: no node stopped in 24 fillings, and all took publishes again.

**Cost.** While a write waits, the node's disk seems frozen, and the node can free nothing by itself. Whatever took the room must give some back.
