# J62: A large batch is never copied or repaired over a link of under 100 KB/s

**Found by** a tester, a model, by reading. It was then shown in the simulator.

**How it showed.** At 50 KB/s, a damaged batch of 1 MB was still not repaired after ten minutes.

**Cause.** [N22](n22-large-batches-in-copies.md)'s timeout doubles until a reply fits, but had a ceiling.

**Fix.** The ceiling is gone. The timeout grows only when a peer has just answered with a length, and falls again with the next reply that is measured.

**Cost.** On such a link, a peer whose disk stops during a copy is passed over later.

**Test.** `SlowLinkCopyTest.damageIsRepairedOverALinkOfAQuarterOfThatRate`, which fails without the fix.

## A repair crawls behind moves with no leader

Seven such moves left a repair one of its eight turns. Each move that began put off [the question](n47-leaderless-moves-keep-turns.md) that would have found them.
It is now asked once any move has lasted 10 s while others wait. So leaders list their logs every 10 s during any rebalance of large partitions.
`ReassignmentTest.sevenMovesWithNoLeaderDoNotLeaveARepairOnlyOneTurn` fails without that.

## A write that waits for room frees no files

**Tried, and undone.** The waiting thread deleted the `discarded` files, which are the only ones that can go with no write. But those can be [last copies](j7-discarded-copy-is-lost.md), and a moment's filling by another program would have cost them. The wait loses nothing.

`LastByteTest` shows it, and is expected to fail: a deleted log's files go only once the write has found room.

**Looked at again in 0.6.0,** by reading. A deleted log's files could go before the store's checkpoint, since the deletion is durable in the metadata by then. That would pass the test but help nobody, because the metadata's own write is one of those that wait.

**Tried on a real node: a ballast file, and it works.** One node ran on a tmpfs of 1,500 MB, beside a file of 16 MB. Another program took the last byte, and the log said that a write waited.
The script then removed the file, as the waiting thread would. The deletion of a stream was answered with 204, and the folder went from 356 to 219 MB within 5 s. That is one run.

**Under load it does not.** With 20 MB/s coming in, the node itself used the 16 MB within 2 s of their removal. A deletion was answered with 204, and 5 s later no file had gone. That too is one run.
Files go only after a checkpoint, which needs room for all the entries in memory. So a sound ballast is as large as half of the reserve, over 200 MB on a default node, and that is real memory on a tmpfs.

It is not built. The lock file could hold the bytes, and `RoomWait` would truncate it. It must be filled again once there is room, it adds 16 MB of writes to a first start, and a program that is still writing takes the room at once.
`LastByteTest` would need a disk that counts its bytes.
