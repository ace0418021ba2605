# PB4: A job was sent after its acceptance was answered

A model found it, testing 0.6.0 on real processes.

**Seen.** One fetch acknowledged a job in a stalled partition, and locked one in a healthy partition. Its answer waited for both. The lock ended, another worker accepted the job, and the first got it 5 s later.

**Cause.** The node held jobs back while their locks ran.

**Fix.** Jobs that have waited 250 ms for the same request's acknowledgments are given back, uncounted. So are jobs whose lock took longer to save than it lasts. Looking for jobs only after the acknowledgments would have added a commit to every fetch.

**Test.** `ShareApisTest.jobsDoNotWaitBehindTheSameFetchsStalledAcknowledgment`. **Cost:** such a fetch comes back empty.
