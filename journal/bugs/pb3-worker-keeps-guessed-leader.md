# PB3: Java 4.4's worker kept a guessed leader for good

A model found it, testing 0.6.0 on real processes.

**Seen.** A worker that started during a split never took from some partitions, and was refused thousands of times a second.

**Cause.** Metadata had paired a follower with the leader's epoch. The follower named the true leader with that same epoch, and the client takes a hint only if its epoch is higher.

**Fix.** A session is given each epoch's hint once. If it asks again, it is refused with no hint, after a pause. The client then drops its entry and asks for Metadata. That covers every way in which it came by the pair.

**Test.** `ShareApisTest.aClientThatIgnoresAHintIsNextRefusedWithoutOne`. **Cost:** none.
