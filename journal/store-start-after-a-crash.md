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

## Not built

- **Go on in the old log, and checkpoint later.** That spares the write of R. But the high-water mark knows a run by the log's salt, so a new salt would need a new kind of frame.
- **One pass over the log.** It would overwrite segments in place, and delete nothing until the end. A disk that is short of room, and a folder that is too new, still need the first pass.
- **A read cache in the model** would about meet the aim, and change nothing for a user.
