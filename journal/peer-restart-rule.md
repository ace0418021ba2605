# A restarted disk is either trusted or new

**The problem.** [Probation](peer-absent-witness.md) had three degrees of trust, ten flags and four timers, and fifteen defects.
Most came from one wish: to let a copied folder count again once its peers had vouched for it. An outside audit then showed
two more costs. Two restored folders vouched for each other, and lost data. And two processes that crashed together, on sound disks,
waited 33 s for a third node that was gone, because neither had watched the other's port.

**Options** (compared by argument, and in the stories of `RestartWaitTest` and `AbsentWitnessTest`).

| | what it does | why not |
|---|---|---|
| Mend probation again | A restored peer would not count as a witness. | It is the sixteenth case. The 33 s stay. |
| Wait for the whole node, not for each partition | One flag. | After a power cut with one machine lost, all its neighbours abstain everywhere, and partitions with three live replicas stop. |
| A copy is a new disk; the kernel says whether a rollback was possible | The choice. | Folders that were all moved on purpose now need `keelson recover`. |

**The rule** is in [the guarantees](../docs/guarantees.md#after-a-restart). Three things made it small.

- A copy draws a new incarnation, as a damaged disk always did. That removed the doubt stored in the checkpoint, the record that
  lifted it, the middle degree of trust, and every case about which peer may vouch.
- A waiting replica ignores all messages. So Raft no longer knows of trust at all.
- The wait belongs to the mount and not to the process. The node saves the mount's identity with the peers that it has heard and
  whether the time is up. The old rule had to decide when the whole node was cleared, and two of its defects were in that decision.
  Now nothing is cleared: each replica, whenever it is made, asks whether its own peers have been heard.

The watched port is gone, with its four defects. One exception was added: a replica whose seat was given after the process
registered waits for nobody. Without it, a long `--restart-wait` stopped a rebuild for as long as a dead node was named in the move.

**A wrong guess.** I took the birth time for a drop-in replacement of the change time. It is not: `cp -a backup/. data/` writes over
the seal in place and keeps its birth time, which the old rule caught. That needs a backup of a running node since its last checkpoint,
and then a crash, but no loss that was prevented may come back. A symbolic link beside the seal would catch `cp -a` and not `cp -p *`.
Treating a changed change time as a remount would catch it for 30 s only. Space reserved beyond the seal's end is freed by every tool
that overwrites, and by none that changes an owner. If the reservation is missing the stamp falls back to the change time, so a file system
without it behaves as before.

**A second one.** "Mounted, so not rolled back" is false for ZFS, whose rollback suspends the mount and resumes it, and for any network
file system. So the mount's identity is used only on a short list of local file systems. On btrfs a snapshot can be put in place
within one mount. I expected the device number to show that; an audit ran it, found the number reused, and lost a message. So btrfs is not on the list.

**A third, found by an independent audit, lost a message.** `rsync -a` of a running node's folder, put back before the next checkpoint, passes over the unchanged
seal and replaces only the log. The old rule did not see that copy either, but its wait covered it; the new rule saw the same mount and went ahead at once.
A seal that changes only at checkpoints cannot close this. So the log's threads now also write their position to a tiny file that is never synced. A tool must
replace that file or leave it ahead of the log, and either counts as a remount.

**A fourth** was in an exception made for `keelson recover`: a survivor that was still the only voter waited for nobody, or else it would never have
finished a wait that counts only time with a link. But "still the only voter" was judged from a log that could itself be rolled back. Such a survivor now
waits too, and for it time without a link counts.

**Closed on the way.** A volume from before a move used to be judged by its old assignment, unless it was a copy. A peer now counts as
heard only once its metadata has arrived, which may name more peers to wait for.

## The high-water mark

A snapshot of the whole volume keeps the fingerprint, so only something outside the volume can tell. Each node remembers how far its peers said that their logs were
durable. And after each sync, before anything is acknowledged, a node writes the log's position to a *high-water mark* in its machine's memory.

An orderly stop while a peer is away moves the mark to another peer, so that it outlives a reboot. The mark also names the peers that have restarted, until the log has that. Such a peer may be a clone, which a node that is killed during a stall must not forget.

The marks are in `/dev/shm/keelson-UID`, one for each data folder, named by the folder's device and inode. A clone has another, and so has a volume that was attached anew, on Linux 5.15 or later.
The 1,024 that were last written are kept, and any may be deleted. If `/dev/shm` is no tmpfs or cannot be written, the node says so, and none of its starts is clean.
