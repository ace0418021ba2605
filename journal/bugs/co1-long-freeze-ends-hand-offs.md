# CO1: After one long freeze, the next frozen disk was never handed off

**Found by** a tester, a model, on 0.4.0.

**How it showed.** One disk of three was frozen for 390 s. When another froze later, it kept its partitions, and publishes failed.

**Cause.** The average of a disk's latency multiplied two times in nanoseconds, which overflows beyond 369 s. The average then stayed at 738 s, and the next disk was held to it.

**Fix.** No wait counts for more than a minute in the average.

**Cost.** None.

**What is left.** The random runs' faults still last only seconds.

**Test.** `LongOutageTest.diskThatFreezesAfterAnothersLongFreezeIsHandedOff`, with freezes of 390 s and two hours.

**Other long faults.** `bin/simulate --long-faults` holds the faults that are in force halfway for five minutes to three hours, while the clients rest. Its first 40 seeds, with 28 simulated hours, found nothing. A seed takes 15 s of CPU, against 2.
