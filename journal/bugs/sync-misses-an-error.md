# A sync can miss a failed write

**Found by** a tester, a model, by reading, after 0.5.0. It was never shown on a process.

**Cause.** A segment is closed after its write, and opened again for its sync. Linux keeps a failed writeback in the inode. If the inode is evicted in between, the sync succeeds, and the log is reused.
Checkpoints' drafts, new files of the log, the cleaner's segments, repairs and set-aside files were closed before their syncs too.

**Fix.** `FileDisk` holds every file that is closed with unsynced writes, until it is synced or deleted, so no caller can forget. Only indexes opt out, since they are hints that nothing syncs.

| option | verdict |
|---|---|
| keep a descriptor | A node may have more active replicas than open files to spare. Beyond its share, each flush would have to sync thousands of files. |
| a mapping that is never touched | Built. It holds the inode and takes no descriptor. Beyond 50,000, or if the mapping fails, the file is synced as it is closed. |
| an inotify watch | It holds the inode too, but its limits are shared by all of a user's programs. |
| `syncfs`, which hears of all errors | It sends everything at once, other programs' writes included. |

A descriptor that is opened later hears of an error that no other has heard of, from Linux 4.17 on. A crash lets the files go, but a start writes again all that no checkpoint covers.

**Cost.** Four system calls for each segment between two of its syncs, on disk threads.

**Test.** `FileDiskTest` checks what the kernel holds. No test makes a real writeback fail.
