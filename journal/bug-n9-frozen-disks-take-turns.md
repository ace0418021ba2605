# N9: Two replicas with frozen disks take turns to lead (open)

**How it showed.** `bin/simulate --seed 9002995`, at 4624b9af. A stream of five replicas saved nothing for 2.85 s, though three of them were healthy and connected. Nothing was lost.

**Cause.** Two of the healthy three were behind, and needed entries that a leader has to read from its disk. The leader, whose disk was frozen, stepped down after a second.
The other replica with a frozen disk was elected, and then the first again. Why the healthy replica that had every entry did not win has not been traced.

**Fix.** Not yet tried.

**Test.** `SeededRunTest.twoFrozenDisksOfFiveDoNotStallTheHealthyThree`, which is expected to fail. It replays that seed, so a change elsewhere can hide the bug from it.

**Cost.** None so far.
