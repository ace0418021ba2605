# A start after a crash, on a capped volume

**The problem.** With 2,500 busy partitions at 25 MB/s, on the model of a volume of 125 MB/s, a killed node listened after 36 s, or 125 s with fsyncs of 500 ms (SC6). The aims are 10 and 20 s. **Both are missed.**

**The roofline.** A start must read the log since the checkpoint, R, and write and sync it again. With 2 s for the JVM, 10 s allow R = 500 MB.
But it reads R three times: to judge the log before it changes anything, to replay it, and for the partitions to rebuild their state. The page cache should serve two of those, and the model has none. That allows R = 250 MB.
R reaches about twice the distance between checkpoints, so those would have to be 5 s apart. Their syncs would take 1,000 operations a second beside the log's 2,000, which is the whole cap.

| change | spares, by arithmetic |
|---|---|
| Checkpoints may sync 320 segments a second, and not 128. So they are 8 s apart, and not 18. | half of R |
| Spare files are searched for a later sync once, and not at all if the high-water mark vouches for the log's end. | up to twice their size |
| What a start has just written to a segment is not read back to check it. | R |
| The log is read by the megabyte, and not by the frame. | 1,000 operations for each second of log |
| 512 files are synced at once, and not 16, together with the drafts. | 150 rounds of syncs |

They were not timed apart. Three runs of each build in turn:

| | 0.5.0 | now |
|---|---|---|
| log files, MB | 801; 848; 848 | 512; 496; 528 |
| listens after | 34.3; 34.6; 33.5 s | 18.5; 18.0; 17.6 s |
| with 500 ms fsyncs | over 50 s, where the runs were ended | 23.9; 23.1; 22.3 s |

**The price** is 2.5 times the syncs of segments on such a node. A real file system also commits its journal for each, which the model does not count.

## Small events, which are packed

With JSON events at 27,000 a second a start took 15 and 17 s, and 19 with fsyncs of 500 ms. I had expected packing to meet the aim. But below 32 MB/s the log is hardly packed, and operations and CPU time were the limit.
A profile had a third of the start in unpacking entries that a snapshot already covered, since a segment of under 256 KB has no index. Each partition read them twice.

| one node's crashed folder, on a busy machine | capped, s | with no caps |
|---|---|---|
| before | 16.1; 14.9; 17.5 | 9.1; 10.9 |
| a replay begins where the start began to write, and a start flushes half as often | 14.6; 14.5 | 6.9 |
| and a packed segment is not read before it is added to | 12.7; 12.5 | 7.3 |

The last spares 6,300 reads and 140 MB. That check kept old damage from hiding new entries, but those begin a block, which a replay can find whatever lies before it.
The folder was a copy, so each of these starts also searched the spare log files. With bytes that do not shrink, a start took 18.8 to 20.8 s before these changes, and four passes over R alone take 13.

**What is left** is two reads of the log, and for each partition a page that is read to be added to, a sync, and two reads for its replay. That is about 15,000 operations, or 5 s.

## Not built

- **Go on in the old log, and checkpoint later.** That spares the write of R. But the high-water mark knows a run by the log's salt, so a new salt would need a new kind of frame.
- **One pass over the log.** It would overwrite segments in place, and delete nothing until the end. A disk that is short of room, and a folder that is too new, still need the first pass.
- **Several threads for the flush.** It is a quarter of the CPU time. The store's own threads do not run yet, and others would each keep a compressor.
- **A read cache in the model** would about meet the aim, and change nothing for a user.
