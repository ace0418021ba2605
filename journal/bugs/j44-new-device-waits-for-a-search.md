# J44: A new device waits for a search of the log after each election

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** Once devices had left a partition's memory, each leader answered every new device with 503 until it had read the older part of the log.

**Cause.** Only that search said which devices had left.

**Fix.** Each replica adds the devices that it drops to a Bloom filter in the partition's snapshot (`DroppedDevices`). A device that is not in it needs no search. The filter says from which offset it is whole, so after a snapshot from 0.4.0, or a retention that is undone, the leader searches as before.

**Cost.** Two to four bytes for each producer in memory, and at most 256 KiB, in those partitions and their snapshots. No budget counts them.

**What is left.** A device that returns still waits, and so does a new one for which the filter errs. By arithmetic that is up to about one in 400 while as many have left memory as are in it, one in 40 at twice as many, and most at ten times.
To end that takes an index on disk, which is not built.

**Test.** `ForgottenProducerTest.newDeviceWaitsForNoSearchOfTheLogAfterAnElection` and `DroppedDevicesTest`. `deviceThatReturnsWaitsForNoSearchOfTheLog` is expected to fail. None of this has run on real nodes, where it takes a day to reach.
