# OT1, LD3: A deleted stream was dropped as if the bucket had it

**Found by** two models that tested 0.6.0 on real processes.

**How it showed.** A stream with uploads off was deleted, and new streams or one full disk needed its room. All its replicas went within the grace, and `stream restore` said "Restored" with 0 of 100 messages (OT1).
Any deleted stream went that way while the controller's leader had no `--archive` yet (LD3).

**Cause.** "Not known to be missing" counted as "in the bucket". `GraceWatch` looked up no partition of a stream with uploads off, and so missed none. `Graces.WITHOUT_BUCKET` said that the bucket had everything.

**Fix.** This was the rule's second bug, after [VD1](vd1-one-full-disk-drops-a-tail.md), so it lost its exception. A hidden stream is dropped only once the bucket has been seen to have all of it, whatever the shortage.

**The audit** of what else frees data:

| place | its evidence | change |
|---|---|---|
| a hidden stream on full disks with no majority | none: it went after 10 to 90 s | It stays until it is erased. |
| the lookup of a hidden stream | a final point, though its objects might be gone | It lists the objects and copies too. |
| the result of that lookup | good for the whole grace, even after the bucket was lost | It holds for 45 s, until the next loss, and only while the bucket works. |
| local retention, a full disk, a spare's history, a move | the log names the object, and the replica has listed it since the last loss | none |
| the same, while a restored partition still copies the old folder | none: it was not checked, and so lacked nothing. The simulator lost 20 of 20 new messages with the new folder. | Its own objects are checked meanwhile, and uploaded again. |

**A wrong guess.** The first test of a point without its objects expected the new stream to be refused. But a replica uploaded the object again within seconds, and the drop was then right.

**Tests.** In `HiddenStreamTest`: `aNewStreamIsRefusedTheRoomOfOneWithUploadsOff`, `aLeaderThatHasNoArchiveYetDropsNothing`, `fullDisksKeepAStreamWithUploadsOff` and `aPointIsNoEvidenceWithoutTheObjectsThatItNames`. `DeletedStreamTest.fullDisksKeepWhatAFailingBucketLacks`. `LostBucketTest.aRestoredStreamKeepsWhatItsNewFolderHasLostThoughItStillInherits`.

**Cost.** Full disks whose bucket fails are freed only by `stream erase` or `delete --erase`. A drop takes one more listing for each thousand objects.
