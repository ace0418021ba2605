# The time of the whole check

**The problem.** `.ci/run` had grown to 1,350 s on an idle machine of 32 cores, and must take under 900 s.
Maven ran the modules in turn, with eight test JVMs in each. One run, on a machine that had other work too:

| in turn | took | its classes' times, summed |
|---|---|---|
| `core` | 547 s | 3,725 s |
| `server` | 100 s | 556 s |
| `tools`, with the tests of real processes | 601 s | 3,816 s |

**The choice.** No test lost a seed, or got a looser limit.

- The unit tests run beside the tests of real processes, in a second Maven. Neither kind fills 32 cores.
  The unit tests run under `nice -n 10`, because a real node that lacks CPU gives up its partitions. At 5, one test's nodes acknowledged only 136 messages a second. The price is that unit tests all but stop on a machine that has other work: a class of 36 s took 415 s.
  The time after which a test JVM is taken to hang went from 30 minutes to 60 for the same reason.
- Long unit tests start first. In the file system's order, two classes of about 140 s ended last in one run. The order comes from the tag `long`, so there is no list of times to keep.
- The linter starts before the build, with the optimizing compiler. Up to about the same place in `server`'s tests, its main thread took 332 s of CPU instead of 431 s, in one run of each on a busy machine.

**The result.** `bin/check` took 712 s on 32 cores, in one run, beside a search of seeds at idle priority. On a machine with five times more work than cores, three tests of real processes ran out of time.

**Not chosen.**

| option | why not |
|---|---|
| More than eight clusters at once | Starved nodes make tests fail now and then. Not tried. |
| The longest tests of real processes first | Failsafe 3.5.6 names its file of times by a checksum that cannot be set, as Surefire's can. |
| Turning off a costly check of the linter | There is none. Fourteen samples of its stack fell in ten checks. |

## Eight cores

The check must also end within 90 minutes on eight cores and 32 GiB.

| tried | result |
|---|---|
| Four clusters at once, with the unit tests beside them | A load of 100. Four of the first eight classes of real processes failed on their limits of time, and it was stopped. |
| Two clusters, after the unit tests, as the script had it | Not run. By the times on 32 cores it would take about 80 minutes. |
| **Three clusters, after the unit tests, whose nodes have only the quick compiler** | 35 minutes: 16 for the build and the unit tests, and 19 for the real processes. |

The optimizing compiler took over a quarter of the nodes' CPU, and most nodes end before it pays. Tests that give their nodes options of their own keep it, among them those of memory, of races and of random faults. No limit or seed changed.
