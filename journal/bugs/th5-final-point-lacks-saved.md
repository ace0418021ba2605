# TH5: A follower's final point lacks saved messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** A stream was deleted under load while the bucket failed for 2 s, and its leader restarted. `stream restore` lacked the last acknowledged message in 23 of 24 partitions.

**Cause.** A follower uploaded only what it knew to be committed.

**Fix.** A replica saves its whole log if it [would win an election](tp1-unsaved-tail-takes-offsets.md). The restore takes the final point with the highest last term, and then the highest index.

**Cost.** Messages whose outcome was unknown at the deletion can come back too, as after an election.

**Test.** `DeletedStreamTest.itsFollowersSaveEvenTheMessageWhoseCommitTheyHadNotHeardOf`.
