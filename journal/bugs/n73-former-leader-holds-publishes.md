# N73: Publishes wait for earlier ones that crawl to a former leader

**Found by** the 1,000 seeds of [N7](n7-lossy-leader-stalls.md)'s test, at 11b3e203. At e09c38d2, two seeds of 11,000 failed: 6010 and 8159.

**How it shows.** A leader loses 30% of its packets. In seed 8159 another node led after 0.6 s, but a follower's clients had nothing saved for 2.1 s, until its link to the former leader went down.

**Cause.** To keep publishes in order, `ProduceRouter` sent nothing to a new leader until the former one had answered all that it was sent, or that link had ended. A link that still moves a few bytes does not end.

**Fix.** Once a node has forwarded for 1.5 s with nothing saved, and another leader has been known for 150 ms, the calls to the former one end as unknown, just as they do when a link ends. Numbered batches are sent again, and late answers are ignored.
To close the link would do the same, but to all the partitions that use it.

**A wrong guess** was that this needs each forwarded publish to name its term. But order is not promised behind an unknown outcome, and numbers keep a late copy out.
The first fix went by the age of the oldest publish. Seed 6010 still failed, since its links kept ending, and took the old publishes with them.

**Cost.** An unnumbered publish that would have been answered later still is now told that its outcome is unknown.

**Test.** `UnfitLeaderTest.publishDoesNotWaitForAnEarlierOneThatCrawlsToAFormerLeader`, which fails at 20 seeds of 20 without the fix, and at none with it.
Its first version failed for another reason: its message of 400 KB filled the simulated node's budget, so the next was refused and did not wait.
