# A disk at three quarters of its cap

**The problem.** A volume that had a quarter of its bytes to spare gave a p99 of 350 to 390 ms. Segments already went to the device in pieces, but three other writes took no such care:

- A checkpoint that was late synced 16 segments at once. That can be 16 MB, which takes 320 ms at 50 MB/s.
- A checkpoint's own two files hold the entries that are not yet in segments, often megabytes, and were synced whole.
- While the write-ahead log grows, in a node's first minute under load, each new file is filled with zeros. That third write takes the disk over its cap, and makes the checkpoints late.

## Options

| option | verdict |
|---|---|
| never hurry | A disk with slow syncs would never finish a checkpoint of many files. Not built. |
| fewer files at once | The same. Not built. |
| send the files in pieces, then sync them together | Built. A piece is what the log grows by in 10 ms, so a quick volume still gets deep queues. |
| never fill a file | Each sync of a sparse file commits the file system's journal too, which a light load need not pay. Not built. |
| fill a file only if that is quick | Built. If the rest would take over a quarter of the time that the last file lasted, it stays sparse. |

## Figures

    bin/keelson bench --local 3 --under /dev/shm --patience 10 --streams 150 OPTIONS

Three runs of each build in turn, on a quiet machine with ten or twelve cores for each cluster and its load. The caps are [a model](../docs/bench.md#capped-disks), which charges nothing extra for a sparse file.
The changes were not measured apart, nor on a real volume.

| options | p99 before, ms | after | longest before | after |
|---|---|---|---|---|
| `--producers 1500 --warmup 18 --seconds 20 --rate 15000 -- --disk-caps 50,3000` | 384; 352; 392 | 11.2; 8.9; 9.9 | 741; 739; 860 | 19; 14; 17 |
| `--producers 300 --warmup 8 --seconds 30 --size 60000 --size-sigma 0 --rate 750 -- --disk-caps 125,3000` | 40; 48; 54 | 10.5; 9.5; 9.3 | 189; 128; 133 | 20; 22; 15 |
| `--producers 500 --warmup 12 --seconds 26 --size 4096 --rate 10000 --faults '0 stop 3; 6 start 3' -- --disk-caps 125,3000` | 117; 180; 151 | 17.0; 15.2; 14.6 | 260; 317; 291 | 66; 60; 54 |

The last row has a catch-up, and each of its runs still had one second with a p99 of 41 to 47 ms. Waits of 8 to 11 s were once seen in the first minute of a heavy load of 60 KB messages.
That command was not kept, and the second row did not bring them back on either build.
