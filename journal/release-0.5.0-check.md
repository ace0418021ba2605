# The check of 0.5.0

All of this ran on ed1ee79c, after the last fix, and at the same time on one machine of 32 cores. Its load was about 150, so it says little about time. Models that wrote none of the fixes made the record's checker and the upgrade's.

| check | result |
|---|---|
| six records of all three protocols, on three and five nodes, two with a recovery and two with a restore | 333,491 acknowledged messages and 74 faults. No new loss or wrong answer. J13, J14 and N49 showed. **Three runs broke a limit on time.** |
| 0.4.0 upgraded under load, with a bucket, open transactions and MQTT's sessions | 48,853 acknowledged messages are there once. Backups from before, during and after it restore. |
| `bin/chaos`, 30 minutes, seed 841558 | 1,648,823 saved publishes. Every promise was kept. |
| five fuzzers, 8 minutes each | nothing, in 169,730 inputs |
| 10,000 seeds from 900000, over ten kinds of run | **Three failed.** |
| 317 scripts of earlier bugs | 303 pass. J37's shows that open bug. **Thirteen gave no verdict.** |
| eleven workloads of an outside checker | No wrong data. **Seven missed their limits on time,** the one with no fault too. That one [passes on a quiet machine](what-the-fixes-cost.md#release-050). |

## The failures

| failure | what is known |
|---|---|
| `--restores --seed 900689` | [UF2](bugs/uf2-restored-partition-repeats-an-epoch.md) |
| UF3: `--seed 900631` and `--seed 900753` | A healthy majority saved nothing for 2.6 s beside a frozen disk, and nothing large for 2.05 s beside packet loss. Not traced. |
| UF4: two records, on three nodes | No write within 12 s of a reboot beside a dead node. Seventeen records of 907bcdbe, at half the load, reported none. So it may be J48, or new. Not traced. |
| one record, on five nodes | A healthy majority took no write for 8 s. Not traced. |
| scripts with no verdict | CO5, CO6, KA1, L5 (two), L16, X7 and W9 broke off, or did not reach their fault. GU7, OP12, RE1 and RE2 broke off as on the builds before. One of PU12's lacked an old MinIO. |

## Leads that nobody followed

- After SIGKILL, a committed transaction of kafkajs once had three messages twice.
- With one node down and disks nearly full, a stream with a size limit gave 507 for over 60 s, in three runs.
- After `stream restore`, the status once called an aborted transaction possibly committed, and a commit was briefly unreadable.
