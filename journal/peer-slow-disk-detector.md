# Which detector decides that a disk is slow

**The problem.** Commits do not wait for a slow leader, so detection is not what keeps p99 down. It
bounds the leader's memory and keeps reads and catch-up fast. That leaves about 3 s to decide, and
makes a false or repeated move the greater harm.

**Options.** Three detectors were played the same eleven-minute traces (`DiskTrace`): one busy disk
and five peers, seen every 25 ms, with the trouble starting at 60 s.

- *Timeout*: slow when a write has waited 500 ms, fit after 5 s without that.
- *Average*: slow when the 1 s average of finished syncs is 5 times the peers' median, fit below twice.
- *Debt*: time spent far behind the peers (5 times their median, and over 20 ms, counting the write
  still outstanding) runs up a debt, and time spent level pays it off at a quarter of the rate. Slow at
  1.2 s of debt. Fit after a hold-down of 10 s that doubles with each relapse.

Each cell is the time to hand off, and the number of moves (away or back).

| trace | should | timeout | average | debt |
|---|---|---|---|---|
| 2 s | move once | 0.5 s, 1 | 2.0 s, 1 | 1.2 s, 1 |
| frozen | move once | 0.5 s, 1 | **stays** | 1.2 s, 1 |
| somewhat slow, 40 ms | move once | **stays** | 0.8 s, 1 | 1.2 s, 1 |
| one sync in 50 takes 1 s | move once | 0.6 s, 1 | 4.4 s, **90** | 1.4 s, 1 |
| 2 s among 30 ms disks | move once | 0.5 s, 1 | 2.1 s, 1 | 1.4 s, 1 |
| slow 3 s, well 3 s | move little | 0.5 s, 1 | 2.0 s, 1 | 1.2 s, 1 |
| slow 4 s, well 9 s | move little | 0.5 s, **93** | 2.0 s, **92** | 1.2 s, 1 |
| slow 10 s, well 30 s | move little | 0.5 s, **30** | 2.0 s, **30** | 1.2 s, 5 |
| all well | stay | stays | stays | stays |
| all at 30 ms | stay | stays | stays | stays |
| all at 600 ms | stay | **moves at once** | stays | stays |
| all turn to 2 s | stay | **0.5 s, 1** | stays | stays |
| all spike to 200 ms, 1 sync in 1,000 | stay | stays | stays | stays |
| a 700 ms hiccup each minute | stay | 0.5 s, **20** | stays | stays |
| 8 ms among 2 ms disks | stay | stays | stays | stays |

**Choice.** Debt. It is 0.7 s later than the timeout, which costs a leader about 6 MB of memory at
Tidewell's rate and its clients nothing. When the store's memory is two thirds used, debt runs up four
times as fast, so a much busier node still hands off before it runs out.

The comparison is not quite fair: the rivals have no doubling hold-down, and one would cut their
counts on the relapsing traces. It would not help the average to see a frozen disk, which finishes
nothing, nor the timeout to tell a slow disk from a slow fleet.

An idle disk says nothing about itself. So a node writes a probe every 1.5 s when idle, and every
50 ms while it or a peer looks slow. Without that, the first busy node in a fleet that has turned slow
everywhere would be compared with stale good news. (Reasoned, not measured.)

The rivals are in commit f1fce15 (`RivalDetectorsTest`), and were removed by the commit that added this page.
