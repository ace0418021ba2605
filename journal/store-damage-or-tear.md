# Damage or a tear, and copied folders

## The last write

**The problem.** A frame had one checksum, and only a later frame could prove that a bad one had been synced. So
a flipped bit in the last write was cut off as a tear, though it may have been acknowledged. [The audit](audit.md)
lost a message that way. The opposite mistake is worse: if a tear were taken for damage, one power cut of the
whole cluster would leave every node without its memory.

**Options**, all but the last only reasoned about.

| option | why not |
|---|---|
| A second write after each sync, to say that it returned | Either a second fsync before each acknowledgment, or the same hole. |
| Sums of each sector in the frame's header and trailer | A failed sum does not say whether the sector is old or damaged, unless the old one is known too. That means reading a reused file before writing it, or zeroing it: twice the bytes. |
| A checksum in each sector | Old sectors then check out as well, and whole-sector tears are clear. But a write that is killed in the middle of a sector leaves one that fails, as damage does. |
| That, and a rising mark at both ends of each sector | Chosen. A write that did not reach the sector's end leaves the old mark there. |

One mark, at the end, would be enough for tears. With two, a flip in the mark of a sector that was never
written costs nothing, because the other still says "old". Marks are multiplied by an odd constant, since a plain position
with one bit cleared would look older. Frames are padded to whole sectors, so a sector that has been synced is
never written again, and "old" is always either zeros or a whole earlier sector.

**The cost.** 20 bytes in 512, and half a sector for each write: by arithmetic, 6% more bytes in the log at
9,000 entries of 1 KB a second. Laying out a write of 11 KB took 1.5 µs in place of 0.5 µs (a loop of 300,000, on a
busy machine, so rough). That is 0.1% of a core, on the log's own threads.

**Tests.** `LastWriteTest` flips every bit of a last write and of the sector after it, scribbles, and ends the write at
every byte with every choice of lost sectors, over zeros and over a reused file. The simulated disk now stops
writes in the middle at each power cut and when it is full. The simulator flips a bit in the last synced write
with no witness and with other faults in force. With the new verdict switched off, 20 of the first 221
seeds broke a promise (`DURABLE_SURVIVES_POWER_CUT` in those read), as did all 50 of `LastWriteDamagedTest` and seed 0 of `StoreModelTest`. With
it, 1,500 and 6,000 seeds passed. Simulated sectors have 128 bytes, so that small writes tear.
`bin/fuzz store.RecoveryFuzzTest 300` found nothing in the new format.

**Left open.** While one thread's sync sends a page to the device, the other may be copying the next frame into it. If
the two passed each other twice within one sector, and the power failed before the next sync, the sector would have new
ends and an old middle, and that node would rebuild needlessly. Padding to whole pages would rule this out, at 4 KB
for the smallest write. We have not seen it, and have not tried to.

## Copied folders

**The problem.** A folder restored from a backup was caught only by a peer that remembered more.

The first idea was one empty file for the life of the folder, known by its inode. Reasoning found two holes: `cp`
over an existing file keeps its inode and birth time, and `rsync` passes over a file that has not changed. So the
mark is the `ctime`, which nothing can set, and each checkpoint has a new file. It is synced along with the drafts.

Tried by hand on ext4: `cp -a` to a new folder and over the old, `tar x` over it, `rsync -a --delete` and
`rsync -a --inplace` were all recognised; restarts and `mv` were not mistaken for them; `chown -R` was. A reboot and a remount were
not tried, except as the simulator's power cuts, where a false alarm fails the run.

## The rule for a tear

A write to the log has whole sectors of 512 bytes to itself. Each holds a checksum, and at both ends a mark
that rises along the log. A power cut leaves a sector old or new, and a process that is killed, or a disk that is
full, leaves one whose end is old. So a start looks at the first sector that is not sound. If it has an older mark at either
end (zero, in a new file), its write never finished, and the log is cut there. If not, it is damaged. No
single flipped bit passes for a tear, and one beyond the last write costs nothing.

What still passes for a tear is damage that leaves just what a tear would, in a write that no later one
vouches for. A start searches all of the log's files for such a later one. That leaves the last write, or the last few while syncs overlap.

- A whole sector goes back to its old contents, or to zeros.
- The first or the last 8 bytes of a sector do, and more of it with them.
- A file is cut short within such a write, but not below 16 MB. Only a record of about 1 MB or more can reach that far.

Such a loss is treated like [a volume that was rolled back](../docs/storage.md#a-volume-that-was-rolled-back), and costs no saved message.

## The fingerprint, as it now is

A copy may be older than what the node has acknowledged, so it counts as a new disk. Each checkpoint makes an empty `N.seal`
and records its birth time, as the folder's *fingerprint*. `cp`, `tar`, `rsync` and a move to another file system all change the fingerprint; a restart, a remount,
a rename, `chown -R` and `chmod -R` do not. A copy that is written over `N.seal` itself would keep the birth time, so that file
also has 16 KB reserved beyond its end, which overwriting frees. A copy may be only in the page cache, so its segments are synced before it is used.

Where the file system has no birth times or cannot reserve space (NFS and ZFS, for example), the inode's change time is used instead.
There a new owner or mode changes the fingerprint too. `rsync` passes over `N.seal` if its copy was taken from a running node since the last checkpoint.
A log that is put back in that way is [a rollback](../docs/storage.md#a-volume-that-was-rolled-back).
