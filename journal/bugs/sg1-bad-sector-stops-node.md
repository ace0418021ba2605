# SG1, SG3, SG5: One unreadable sector stopped its node, or was never mended

**Found by** a model that tested 0.6.0 on ext4, over a device that fails the reads of one sector until it is written.

**How it showed.** With the sector in a packed segment (SG1) or an index (SG3), the node stopped, and did so again after each start. The message named no file.
If messages shrank 400 times, the sector stayed bad, and each pass over the stream made over 500 reads fail (SG5).

**Cause.** For a write to part of a page the kernel must first read that page. A repair ended inside the bad page, so its write failed, and any failed write ends a node. The simulated disk did not know this.
In SG5 the page held more than one copy from a peer, so all went to the patch, and nothing ever wrote the page.

**Fix.** The simulated disk now has such sectors. With them it failed in four more places than the reports had. `UnreadablePages` finds such a page, and writes zeros over all of it, which checksums show as damage.

| the write | on a bad page |
|---|---|
| a repair of a segment, plain or packed, or of its patch | zeroes it, since a peer has the entries |
| an index | zeroes it, and the slots are rebuilt |
| an addition to a checkpoint | zeroes it, and a whole checkpoint follows |
| an addition to a segment, in a flush or at a start | leaves it, since it may be the last copy, and begins a new segment |

A check zeroes a bad page once the patch has all that it held. No repair writes over blocks beyond a recovery's cut after a read error. Every error of an open file names the file.

**What failed.** Zeroing at the end of a repair missed pages whose entries were in the patch already, so the check does it.
The scrub then reported damage that no repair could find. Its search had stepped over sound blocks after the bad page, which the repair reached through the index. The search now steps back to the first readable sector.

**Tests.** `BadSectorTest` and `FileDiskTest.anErrorNamesItsFile`.

**Cost.** None on a sound disk. A search past a bad page makes about two more reads fail.

## The rest: a bad sector that a start must read

**How it showed.** With the sector in the write-ahead log, or in entries that must be replayed, the node did not start. That was so even if the log ended long before the sector.

**Cause.** Every error of reading stopped a start, since a volume that falters must not be taken for damage.

**Fix.** `UnreadablePages.readAround` tells the two apart. A page is bad if it fails before and after another page of its file has been read, and at most 64 fail in one read.
In the log such a page reads as ones, which make a damaged sector. Zeros would pass for a write that never finished, and the node would vote as if it had lost nothing.
From there it is [a flipped bit](../store-damage-or-tear.md): the node keeps what comes before, sets the file aside, and counts as new. A bad page beyond the log's end costs nothing.

**Tests.** Three in `BadSectorTest` that begin with `aStart` or `aWriteAheadLog`, and `LastWriteDamagedTest.messageOutlivesAPowerCutAndABadSectorOnOneOfItsTwoDisks`. All use the simulated disk.

**Cost.** A start reads a bad page about three times in each of its passes, and a read that fails can take seconds.

**What is left.** A start still stops if no checkpoint can be read, or if one cannot while the log is damaged too. A bad page just where the log ends counts as damage, since it may have held a last write.
