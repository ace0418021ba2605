# One bounded decoder

## The problem

Four readers opened a batch with the streams of `kafka-clients`: the check of a publish, the conversion to a topic's codec, compaction
and HTTP reads. Three of them parsed records in code of their own. Two attacks on real processes showed what that allowed.

- **A gzip body may be many members end to end**, and the JDK's `GZIPInputStream` calls itself once for each empty one. The leader's check had been
  compiled, and its stack had room for about 11,700. The followers' cleaners were interpreted, and theirs had not. One accepted batch of 231 KB
  stopped both followers, and again after each restart. An HTTP read of it stopped a node too.
- **An LZ4 frame declares the size of its blocks**, and Kafka's stream takes a buffer of that size at once. Each lane kept every buffer that it had been asked for.
  So 24 KB of valid batches pinned 100 MB of heap.

Reading the libraries with those two in mind turned up these. All but the last have a test.

| what a client could send | what it did |
|---|---|
| 27 KB of deflate blocks that have a Huffman code and no content | Only unpacked bytes counted as work, so 61 such batches fitted in a cycle, which then took 84 ms instead of 0.5. Eight connections made a node give up its partitions. Input now counts too, and the cycle takes 2 ms. |
| a record whose length is one too many, and is written with a needless second byte | The check compared only the sum of the two, and accepted a record that no consumer could read. |
| a Snappy block of 8 MiB, which is 400 KB on the wire | It was unpacked on the heap, outside every budget, on up to seven threads. The smallest heap has 128 MiB. |
| LZ4 blocks of 4 MiB that repeat every 64 KB | Written again in blocks of 64 KB they grow fiftyfold, and one step of the cleaner held all that half a megabyte of them became. |
| a header whose name is 8 MiB of control characters | An HTTP page escaped each in six bytes. Such a name now comes in Base64, as keys and values do. |
| Zstandard in a format from before 1.0 | Nothing kept it from the library's old decoders. This was read in the code, and not tried. |

## The options

| option | why not, or what it costs |
|---|---|
| Catch `StackOverflowError` | The node lives, but whether a batch is accepted still depends on the compiler, and its partition is never compacted again. |
| Check the frames, then use Kafka's streams with no cache | Gzip's members cannot be counted without inflating them. And a batch of 96 bytes would allocate 4 MiB at every read. Refusing such frames is no way out, since some Go clients send them. |
| Keep one buffer of a fixed size for each lane | It saves garbage of about the size of each batch, and is state that one batch leaves for the next. |
| **Read the frames here, and give the libraries one block at a time** | 450 lines of framing. Chosen. |

The first three were reasoned about, and not built.

The first version of the LZ4 reader allocated 255 times a block's length, up to the declared size, which is 64 KB of garbage for nearly every
ordinary batch. Adding up the block's lengths first gives the exact size, but with exactly that much room the library refused a block that Kafka's reader accepts, so it gets 64 bytes more. The first version also charged input on top of output, and so halved
the ordinary batches that a lane checks in a cycle. It now charges whichever is more.

A publish must be exactly one frame of its codec. Kafka's Java client reads only the first LZ4 frame, and recurses through gzip's members as the
nodes did, so a batch that the nodes now survive could still stop every consumer. A batch that is already in a log may have any number, so that its partition
is served and compacted.

Nor may a published Zstandard frame be 64 KiB longer than the content that it declares. The library does not check the window of a frame that it is given whole,
so a frame of 150 KB that asked for 256 MiB passed here, and failed in Java's consumer, which reads 128 KiB at a time.

As a last defence, anything that is thrown while a batch is filtered or rendered ends only that pass or that request.

## What it costs

These are of `BatchValidator.scanNow` in a loop, on a batch in direct memory, on a 32-core machine that was overloaded with other work. The same code
varied twofold from run to run. So for uncompressed batches the old and the new code took turns in one JVM, and these are the medians of three such runs, in ns.

| batch | before | after |
|---|---|---|
| one record of 1 KB | 43, 74, 83 | 38, 70, 72 |
| 16 of 1 KB | 486, 343, 564 | 478, 332, 505 |
| 200 of 40 bytes | 5,489, 5,029, 3,817 | 5,195, 5,215, 3,322 |

The first version, which charged for each number that it parsed, was 20 to 60% slower than the old code. Gzip, Snappy and Zstandard cost what they did, within the noise.
LZ4 costs more: 16 KB of JSON took 4 to 6 µs instead of 3, and leaves 20 KB of garbage where the cached buffer left none.

## Fuzzing

    bin/fuzz store.engine.StoredBatchFuzzTest 1800

It takes a batch through the check, the conversion, a store on a simulated disk, compaction, a power cut, HTTP pages and searches by time. If the batch is accepted,
each reader must find what Kafka's own reader finds. If it is refused it is stored anyway, and the readers may fail but the store may not.
It has no Raft, and its inputs have 4 KiB at most, so it would not have found the depth of 11,700 members. `RecordScanTest` has the large cases.

Three searches side by side, of 18 minutes each, ran 3,343,698 inputs on the final code, and found nothing. Nor had 2.6 million inputs on its earlier versions.

On real processes, three folders in which the old code had stored the gzip batch, and on which it kept stopping, were started with this code. All three nodes
served the batch over HTTP and stayed up, and the partition was compacted. After the 24 KB of LZ4 batches, a node's live heap was 19 MB, as it had been before them.

## What is left

- Work is bounded for each batch, but a 2 KB batch may unpack to 64 MiB. A partition full of those keeps the node's one cleaner from other partitions
  for a few times as long as the batches took to check.
- On a node with `--memory 256m`, four clients that kept reading a message of 8 MiB over HTTP, while nine others published and searched such messages, made the
  node give up its partitions. Nothing stopped or ran out of memory. Each page is 17 MB on the heap, and the collector's pauses are the likely cause.
- LZ4's checksum of a frame's whole content, and its declared size, are not checked. Kafka does not check them either.
