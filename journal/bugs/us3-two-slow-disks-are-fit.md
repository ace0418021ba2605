# US3: Two slow disks of three are both `fit`

**Found by** a model that tried 0.5.0 as a user.

**Cause.** One verdict answered two questions. Partitions should leave a disk only if two others are quick, so it is compared with the second quickest peer. The operator was shown the same verdict.

**Fix.** A second detector decides what is shown, logged and exported. Its standard is the quickest peer, and at most 50 ms. So a disk is slow above 250 ms, or above 20 ms if some peer is five times as quick.
Leadership goes by the first detector, as before.

A limit of 250 ms alone would call a disk at 100 ms well again once a second was as slow. To keep the standard by which a disk was first found slow would call it slow for good if all disks slowed under load.

**Test.** `StatusTest.aDiskIsShownAsSlowUntilItIsQuickWhateverTheOthersDo`.

**Left.** Disks that all take between 20 and 250 ms are `fit`. The status reports the publishes' waits.
