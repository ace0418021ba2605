# Keeping files away from the event loop

## The problem

A stalled disk blocks `read`, `open` and page faults as well as fsync, and the program may be on the same
disk as the data. Our own code keeps files on disk threads. The JVM does not: it loads a class on
whichever thread first needs it, and the code that deals with a stall first runs during one.

To see this, `strace -y` was attached to the loop of a one-node cluster after it had started. The node
then created a stream, took one message, served it and stopped. Three runs each, on a busy machine, so
the times are rough:

| classes come from | system calls on a jar, on the loop | start to listening | resident at start |
|---|---|---|---|
| the jars | 816, 832, 904 | 1.7, 2.0, 2.3 s | 174-180 MiB |
| memory | 0, 0, 0 | 1.9, 1.8, 1.7 s | 213-216 MiB |

## Options

- **Copy the jars into memory, still compressed, and load from there.** Chosen. It covers resources and
  service look-ups too, and is right by construction, whatever code is added later.
- *A training run with Java 25's AOT cache.* Only reasoned about. It would start faster, but any class
  that the training missed is still read from a jar, and those are the classes of rare paths. It also
  needs the built-in class loader, so choosing memory seemed to rule it out. [Later both were combined](node-quick-start.md).
- *Load every class of every jar at start.* Only reasoned about: most are never used.

## What went wrong

I believed that HotSpot reads the JDK's own classes through its mapping of `lib/modules`, and wrote code
to touch and lock those pages. The first complete run of `LoopTouchesNoFileIT` showed dozens of
`pread64` calls on that file from the loop. So a node now loads all 7,400 classes of `java.base` while
its store recovers. In a program that did only that, it took 250 to 320 ms and 60 MiB more than listing them.

The mappings that remain (the JVM's code, its shared archive) are locked where the limit on locked memory
allows. A page fault is no system call, so no test shows that this helps; it is only reasoned about.

A node halts rather than exits, so that a frozen disk cannot hold it up. That skipped Snappy's
delete-on-exit, and 233 copies of its library had piled up in `/tmp` before I looked. It is now unpacked
into a folder that is deleted at once.

## Logging

The logging provider is our own: a bounded queue that drops, and one thread that writes. Logback's
asynchronous appender can do the same. It was not measured; this needs no configuration and is three
small classes.
