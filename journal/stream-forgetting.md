# A bound on producers for the node, not only the stream

Each stream remembered 50,000 producers, which is no bound on a node with many streams. We sent one
message from each of 50,000 producer IDs to each of 60 streams, on three nodes with a 320 MB heap. At
about a million, 206 MB of the heap was live, the nodes lost their links to each other, and the load
ended in errors.

## Options

- **Each replica forgets when its node is short.** Unsound. A leader that has forgotten a producer
  tells it to start at 0; its successor, which remembers, calls the new messages duplicates, and they
  are lost. Only reasoned about.
- **A fixed share for each replica.** With 2,000 replicas on a node that is 83 producers a stream,
  while the memory of quiet streams goes unused. Only reasoned about.
- **The node asks, and the leaders put the order in the log.** Chosen. A node that is over its bound
  works out the level at which cutting only the largest streams is enough, and tells its peers five
  times a second. All replicas forget at the same entry, and a node within its bound sends nothing.

With it, the same load saved all 3,000,000 messages with no error. Each node remembered 167,760
producers in 56 MB of live heap, with a peak RSS of 515 MB. The 400 bytes allowed for a producer are
calculated, for one with eight batches remembered and its copy in a snapshot; these had one batch.

A node that is catching up replays what its peers could afford, so it can be over its own bound until
it is level. That matters if its `--memory` is far below theirs.
