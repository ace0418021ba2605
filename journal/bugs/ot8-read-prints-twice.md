# OT8: `recover --read` prints given-up messages twice

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A recovery gave up a transaction and 100 plain messages, and the guide's command printed all 101 twice.

**Cause.** A replica sets its tail aside, and then its whole log if it meets a marker. The command knew only of one file under two names with the same first offset.

**Fix.** It goes through the files by offset, and prints a batch unless one of the same partition, leader and offset has come (`SeenEntries`). That also covers the files of several nodes and of several recoveries.
To look for markers before anything is set aside would have left those, and the files that exist already.

With `--json`, a header's name is now `name`, as `tail` prints it and `publish --from-json` wants it.

**Test.** `SetAsidePrinterTest.printsEachMessageOnceAndInOrderThoughFilesOverlap` and `printsWhatRivalLeadersWroteAtOneOffset`.

**Cost.** A script that read `key` from those headers must read `name`.
