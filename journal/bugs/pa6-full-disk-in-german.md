# PA6: A full disk stops a node that does not speak English

**Found by** a tester, a model, after 0.5.0.

**Cause.** `RoomWait` looked for the words "No space left", and the JDK passes on the C library's translation. A quota's `EDQUOT` had other words in every language.
It also required that the file system still looked full, which a user's quota never does, nor a disk whose room came back between the error and the look.

**Fix.** It asks `strerror` for the words of `ENOSPC` and `EDQUOT`, in the process's own language. The write is tried again every 100 ms, with no look at the free space.

**Options.** To trust the free space alone would retry an I/O error on a full disk, and miss quotas. To have the launcher force English would miss other ways of starting a node.

**Not shown.** No real quota was filled: the test throws the C library's words for it.

**Test.** `RoomWaitTest`, which writes to `/dev/full` from a German process.
