# N73: Publishes wait for earlier ones that crawl to a former leader

**Found by** the 1,000 seeds of [N7](n7-lossy-leader-stalls.md)'s test, at 11b3e203. At e09c38d2, two seeds of 11,000 fail: 6010 and 8159.

**How it shows.** A leader loses 30% of its packets. In seed 8159 another node led after 0.6 s, but a follower's clients had nothing saved for 2.1 s, until its link to the former leader went down.

**Cause.** To keep publishes in order, `ProduceRouter` sends nothing to a new leader until the former one has answered all that it was sent, or that link has ended. A link that still moves a few bytes does not end.

**Why it is open.** To give those publishes up sooner would let later ones overtake them. The former leader could win again and append them, so each would have to name the term that it was meant for. That changes every forwarded publish, and was not built.

**Test.** `UnfitLeaderTest.publishDoesNotWaitForAnEarlierOneThatCrawlsToAFormerLeader` is expected to fail. It uses a narrow link, with which all of 20 seeds show the wait. Larger messages alone did not make it likelier under loss: 0 runs of 360.
