# UR11: A waiting take gave a message of a stream that its user may not read

A model found it, testing 0.6.0 on real processes.

**Seen.** While a take of `labels` waited, that stream was deleted and restored as `payroll`. The take answered with a message of `payroll`.

**Cause.** Rights go by a stream's name, and a take by its partitions' IDs. After its wait, the take asked only whether the ID still existed.

**Fix.** It asks whether the partitions still have the name, answers 404 if not, and gives the jobs back. The check is where the jobs arrive: what was read under the old name may be sent.

**Elsewhere.** A plain read over HTTP checked the name before each read but not after it, and a read by key only before its search. Both gaps need a stalled leader and were only read; both now check afterwards too, with no test of their own.
I expected the same leak in a Kafka fetch that waits for 30 s, since its session looks for deletions only between requests. The test showed that the deletion ends the fetch. A share fetch resolves the present name when it answers. MQTT's feeds end at a renaming (`Feeds.isRenamed`, only read).

**Tests.** `QueueRoutesTest.aWaitingTakeGetsNothingFromItsStreamUnderAnotherName`, and `ShareApisTest.noFetchThatWaitsGetsAnythingOnceItsStreamHasAForbiddenName`, which passed before too. **Cost:** a lookup for each answer.
