# Starting a node sooner

## The problem

With one node of three gone, a crash of another stops every write until that node is back. A restart took about 4 s as
a stock client saw it. To find out where, two nodes of three were killed and started again, with 30 streams, and the
JVM logged each class that it loaded. On a 32-core machine with other work:

| seconds after the start | the main thread |
|---|---|
| 0 to 0.2 | the launcher (0.03 s), the JVM, and copying the jars into memory |
| to 0.45 | the command line, in picocli |
| to 0.95 | opening the store |
| to 1.2 | waiting for the classes of `java.base`, which another thread loads |
| to 1.95 | building the core and the listeners |
| to 3.25 | the 1 s in which [reachable peers may speak](peer-restart-rule.md), and the elections |

The wait for peers is a safety rule, and stays. Before it, the main thread loaded 4,000 classes at an even pace, with no one slow step.

## Options

The first three rows are single runs on that busy machine.

| | seconds until listening | CPU-seconds until a publish is saved |
|---|---|---|
| as it was | 1.84 | 16.8 |
| the JDK's ahead-of-time cache, with Keelson's own class loader (and a log of the classes) | 2.17 | 18.3 |
| the cache, with the JDK's loader reading the jars, and no warming of call sites | 0.78 | 5.6 |

The cache links classes only for the JDK's loader, and that loader [reads jars on the loop](node-no-file-on-the-loop.md) for any
class that the training missed. So the JDK's loader now stays, and `InMemoryClassPath` replaces its list of jars with the copy in memory.
That sets one private field of the JDK. If a later JDK renames the field, a node fails at its start, and not in a stall.

Loading classes on more threads was only reasoned about. It would have helped least on small machines.

## The result

Medians of four alternating restarts, with the machine otherwise idle. The publishes went over HTTP, and were repeated every 10 ms.

| | listening, s | all 30 streams have saved a publish, s | CPU-seconds until then | resident, MiB |
|---|---|---|---|---|
| before | 1.70 | 3.09 | 15.2 | 499 |
| with the cache | 0.91 | 2.26 | 11.6 | 498 |
| now, without a cache | 1.75 | 3.12 | 15.8 | 508 |

So the JVM's part is nearly halved, and the whole is not: the wait for peers and the elections still take 1.3 s. Most of the CPU time that
is left is probably the [warming of call sites](node-first-hand-off.md), on a thread that nothing waits for. In one run with stock Java clients, in which
the nodes were down for a second before they were started, the longest wait was 5.1 s, of which 4.1 s came after the nodes were started. Their logs had them leading about 1.5 s
before the clients were answered. The clients' back-offs, of up to a second each, are the likely cause, but no client log was read.

## After a power cut of three loaded nodes

Java's producers wrote again only about 14 s after such a start, where 0.3.0 took about 11. That run's conditions are not recorded, so this is a likeness: three nodes with 312 partitions and about 250 MB of log each, on four busy cores, with no cache.
The cores were never idle, and the producers wrote within 2 s of a write over HTTP. Of 88 CPU-seconds until the nodes were ready, the compiler took 32, **the warming of call sites 15,** the store's recovery 5, and the comparison of logs 3. There are 9,900 call sites, and they grow with the code.

| | the last producer writes again, s | CPU-seconds of a node until it is ready |
|---|---|---|
| warming from the start | 18.3; in another run [a node hung](bugs/start-hangs-in-class-initialization.md) | 20 to 21 |
| warming 3 s after the node is ready, or at once if it is empty | 13.5; 14.4 | 15 to 16 |

The work is only put off, and what it then costs the publishes was not measured.
Linking only three sites of each shape (0cdb37be, taken out by 1b6f8eba) saved a fifth of its CPU, and later links were no quicker.

## What it costs

- A build takes 10 to 20 s longer (57 s on one core of a busy machine), and holds 90 MB more.
- A cache fits one build of Java, and jars with the same times. So neither the release archive nor the image can bring one, and an operator runs `keelson train`.
- The JVM maps the cache from its file, and a container may not lock so much. A node therefore turns every page of it into a private copy, which needs
  Linux 5.14. `LoopTouchesNoFileIT` checks that, and runs with the cache and without it.

## What went wrong

At first all three nodes of the training recorded under one file name, since only the node that stops writes a recording.
Most trainings then left an empty file: each JVM replaces that file when it starts.

The JVM was trusted to refuse a cache that does not fit, and in two cases it does not. Both are known from reports, and neither was reproduced here.
Early releases of Java 25 do not notice that a jar has changed (JDK-8377932), so an upgraded node would run a mixture of two releases: the launcher now
compares the times itself. And the cache held 909 pieces of machine code, which crash a processor that lacks the training machine's instructions:
they are now left out. The table above was measured with them.

## Not tried

The cache can also hold the compiler's profiles, and they are turned off. A node's compiled code [makes no bets](node-first-hand-off.md),
so nothing would discard code that was shaped by a training of three publishes. Useful profiles need a real load in every build.

## With two of three nodes restarting

The longest wait, where the limit is 5 s, was 3.8 s in a whole run on a quiet machine. On one that is slow to supply fresh pages it was **6.8 s**, and 4.0 and 4.6 s in shortened runs.
Without touching the heap in advance, which [failover](failover.md) asked for, those two took 3.9 s. So the touching may have caused the failure.

## What else the launcher does

Classes are loaded from a copy of the jars in memory, since the program may be on the slow disk too. Most come sooner, from the JDK's
[ahead-of-time cache](node-quick-start.md), whose pages a node copies before its loops start. `bin/keelson` gives the
garbage collector and the compiler more threads on a machine with more cores, the compiler only from 512 MiB of `--memory` on. Every two seconds the JVM gives freed native memory back to the system. The launcher asks for transparent huge pages, and has the whole heap touched at the start.

`keelson train` runs three small nodes on loopback for some seconds, and leaves a cache of 90 MB in `lib/node.aot`, with which a node listens after
0.9 s instead of 1.7 s on 32 cores. Run it again after a change of Java. A node that cannot use the cache says so, and starts without it.
So does a node with ZGC, or with a heap of 32 GB or more.
A checkout's build makes the cache itself.
