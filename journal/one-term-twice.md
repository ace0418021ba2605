# Two messages under one index and term

**The problem.** Raft takes two logs for the same if they agree in one index and its term. A machine that [goes back together with its memory](discarded-messages.md) breaks that in three ways:
it wins the same term again with another voter, it votes twice in a term, or it goes on leading. A replica that was away then returns with other messages under the same indexes and terms, and its leader found nothing wrong.
The two served different messages at one offset for good.

**How it was known.** By reading. `OneTermTwiceTest` shows the first way: without the fix the third replica returns, and reports nothing.
The simulator cannot take a running process back, so the other two ways have no test. They leave the same logs.

| option | covers | why not |
|---|---|---|
| a random step in each term | winning and voting twice | The machine's random numbers go back with it. A frozen disk's ceiling leaves room for 19 bits in all. |
| a new term whenever a link comes back | going on leading | It makes an election for every partition at each flap, and misses a follower that was paused throughout. |
| compare the last shared entry | all three | It reads both disks for every partition at each new link, and the last entries may be equal by chance. |
| **a running digest** | all three | It finds the difference, and does not prevent it. But a unique term would only lead to the same finding. |

**The rule.** Each replica sums its batches' own checksums, weighted by their indexes (`LogDigest`). That costs one multiplication for each batch, and 20 bytes in a snapshot.
With every probe, a leader sends its sum at its last index (`LeadersDigest`). The follower compares its own as it commits that index.
If they differ it has [diverged](../docs/recovery.md#replicas-that-disagree): it says so, sets its log aside, and its messages are returned. The comparison for that goes by the batches' checksums, and not by terms.

A sum names the index at which it began, since a snapshot of 0.3.0 has none. A follower whose sum began elsewhere adopts its leader's.

## What it does not do

- A follower that must adopt its leader's sum is not checked that time. That is so at its first probe after the upgrade, and after each restart until the feature level is 5.
- A replica that returns so late that it is sent a snapshot is judged by leader epochs alone, which can repeat too. By then its messages have expired at the leader, or are in the archive.
- If the replica that was away wins an election before it has followed, it is the other two that set their logs aside, and the partition needs a recovery.
