# RA3: A brief shortage of room stops a stream for good

**Found by** a tester, a model, after 0.5.0.

**How it showed.** With one node down, another program took 70 MB of a small disk for 3 s. Publishes were then refused with 299 MB free, though they had been accepted with 287.

**Cause.** A full disk had to regain a quarter more than its reserve. A limit on size frees nothing without new messages, so that quarter never came.

**Fix.** A disk that has kept its reserve for eight flush intervals, 16 s, is no longer full. So the state depends in the end on the free space alone, and not on its past.

**Options.** To delete the log's spare files while full helps only if they make up the quarter, and takes away the room in which a deletion commits on a disk that is filled to the brim. Not built.
A wait of two intervals failed two tests. A disk that its own messages have filled regains a little at the next checkpoint, and then took messages again at once.

**Cost.** Such a disk may still open again for a moment, at most every 16 s, until it stays below the reserve.

**Test.** `DiskSpaceTest.diskThatRegainsOnlyItsReserveStopsBeingFullAfterAWhile`.
