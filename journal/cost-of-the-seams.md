# What the seams and the fixes cost

**The question.** The front door, the reader of partitions and the fixes for losses all touch a publish or a fetch. They were to cost no speed, and with the old releases gone the main code was to shrink.

## Lines

97ca138d has the old releases deleted, the front door, the one rule for stale metadata, and the smaller fixes. 6a715e22 has the other seams and all the fixes.

| package | ddbf4623 | 97ca138d | 6a715e22 |
|---|---|---|---|
| `access` | 0 | 686 | 693 |
| `bench` | 6,588 | 6,590 | 6,590 |
| `boot` | 323 | 323 | 323 |
| `cli` | 4,651 | 4,675 | 4,887 |
| `cluster` | 16,867 | 16,865 | 18,833 |
| `command` | 532 | 654 | 658 |
| `core` | 105 | 105 | 105 |
| `demo` | 397 | 397 | 397 |
| `door` | 0 | 897 | 1,151 |
| `fault` | 157 | 157 | 157 |
| `group` | 6,032 | 6,056 | 6,370 |
| `http` | 7,338 | 7,203 | 7,796 |
| `kafka` | 14,017 | 13,845 | 13,935 |
| `local` | 688 | 688 | 688 |
| `logging` | 230 | 230 | 230 |
| `loop` | 960 | 960 | 1,046 |
| `metrics` | 658 | 582 | 582 |
| `node` | 3,401 | 3,400 | 3,473 |
| `org.apache.kafka` | 119 | 119 | 119 |
| `os` | 66 | 66 | 66 |
| `partition` | 13,926 | 12,881 | 14,854 |
| `peer` | 7,538 | 7,550 | 7,745 |
| `quota` | 457 | 457 | 457 |
| `raft` | 1,976 | 1,965 | 1,974 |
| `record` | 1,553 | 1,542 | 1,549 |
| `schema` | 468 | 487 | 506 |
| `security` | 2,127 | 1,403 | 1,403 |
| `socket` | 1,276 | 1,276 | 1,276 |
| `status` | 2,643 | 2,732 | 2,838 |
| `store` | 12,008 | 11,799 | 12,328 |
| all | 107,101 | 106,590 | 113,029 |

**The aim was missed by 5,900 lines.** The guess that one rule is shorter than many was wrong twice. The front door is longer than the two copies that it replaced, as each listener keeps its own waits and wording.
The merge's rule is shorter, but keeping both streams of a name, their offsets and a report is not. Returned streams added about 2,000 lines, the comparison and recall of producers 1,300, and positions, proxies and the reader 700.
A scan of the bytecode for dead code found two methods.

## Speed

A machine of 32 cores that ran nothing else, with the builds in turn and every answer checked. Its host had other tenants: *withheld* is how long the cores waited for the host's.
The changes were timed only together, and over Kafka's protocol.

The peak: `bin/keelson bench --local 3 --under /dev/shm --streams 2000 --producers 30000 --rate 150000 --topic-setting retention.ms=8000 --warmup 24 --seconds 15 --faults '3 slow 2 2000' -- --memory 8g`.

| build | p99, ms | messages a CPU-second | withheld, s |
|---|---|---|---|
| ddbf4623 | 18.5; 19.7; 21.5 | not kept | 36; 19; 25 |
| 712e6215 | 19.7; 24.0; 38.6 | not kept | 32; 42; 181 |
| ddbf4623, again | 24.5; 25.1; 20.2; 18.9 | 10,179; 10,548; 10,306; 10,024 | 105; 90; 25; 24 |
| 6a715e22 | 41.2; 17.7; 18.1; 16.6 | 10,262; 11,408; 10,467; 10,894 | 150; 9; 43; 4 |

The referee's `steady`:

| build | p99, ms | to a consumer | messages a CPU-second | withheld, s |
|---|---|---|---|---|
| ddbf4623 | 78.6; 8.4; 7.5 | 101.7; 13.7; 12.7 | 4,837; 4,966; 5,064 | 152; 83; 43 |
| 9b2b2eb0, with the front door | 11.6; 8.7; 7.7 | 17.4; 14.0; 12.8 | 4,956; 4,983; 5,101 | 241; 84; 38 |
| ddbf4623, again | 7.2; 7.3; 7.4 | 12.1; 12.3; 12.5 | 5,297; 5,190; 5,008 | under 1 |
| 6a715e22 | 7.2; 7.2; 7.2 | 12.1; 12.0; 12.1 | 5,282; 5,313; 5,351 | under 1 |

The p99 follows what the host withheld more than the build. These runs show neither a gain nor a loss, and could hide a loss of a few milliseconds at the peak.
