# `keelson tail` reads ahead

**The problem.** A day of 300,000 events took 29 times as long with `tail` as with kcat. `tail` merges one page of each partition, and the pages shared 10,000 messages.
With 120 partitions that made 3,600 requests of 83 messages, each sent only when the merge had run dry, and each with a ReadIndex round.

**The change.** Each partition's next page is asked for as soon as the last is taken, 64 at once. A page's length is set from the heap that the last one's messages took, so that all pages share 64 MiB whatever their messages' size.
The two were not timed apart.

| 300,000 events of 200 bytes, in seconds | kcat | before | after |
|---|---|---|---|
| 1 partition | 1.4, 1.3 | 9.3, 8.3 | 9.4, 8.1 |
| 12 | 1.3, 1.6 | 10.5, 9.4 | 6.3, 4.0 |
| 120 | 1.4, 1.0 | 24.8, 23.8 | 5.9, 5.1 |

These are *rough*: two alternated runs, with three nodes and the client on three cores of an overloaded machine. The output was the same, byte for byte.

**What is left** is the client's CPU: about 2.5 s to start, and 3 s for JSON, with a flat profile. The optimizing compiler cost 4 s more, and a young generation of 400 MB gained nothing. One partition's pages cannot overlap, since each begins where the last ends.
