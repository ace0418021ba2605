# The status says what publishes wait (G5)

**Problem.** One follower was still catching up when the other's disk turned slow. Each publish then waited 2 s, and the status said healthy: it counted disks that were up and not slow, and found two.
It was also healthy with the metadata full, and while a removed node kept deletions pending. And it said "too few replicas" for a copy that a drained node had left unfinished.

| how to know that publishers wait | |
|---|---|
| Add the lagging follower to the causes | Done, since it names the disk and needs no traffic. Alone it would miss the next cause, such as a slow network that all share. |
| The p99 of each node's publishes | One slow partition among a hundred is invisible. |
| The longest wait of the last seconds | Every failover would degrade the cluster. |
| The age of each leader's oldest entry | Misses forwarding and queues, and adds work to each append. |
| **Each second's longest wait, averaged over five** | Measured where the client is answered. It reuses the 250 ms from which a disk is called slow. Chosen. |

One wait of 1.25 s is enough, for five seconds. A publish counts when it is answered, so the first slow one shows only then. A partition that answers nothing is found as before, after 5 s.

The metadata degrades the cluster above the 80% at which ordinary users must stop, so they alone cannot hold up an upgrade that waits for health.
A removed node degrades it only while a deletion really waits, and is named before that.

**A wrong guess.** The false "too few replicas" looked like a miscount of voters. It was the count of repairs, which kept a replica that had been deleted while its disk was frozen.
