package dev.keelson.partition;

/** What a partition says to a {@link ProducerQuestion}. */
public sealed interface ProducerAnswer {
  record Value(int value) implements ProducerAnswer {}

  /** The producer's next number is this or higher: the partition may have forgotten later ones. */
  record AtLeast(int next) implements ProducerAnswer {}

  /** The producer's last batch here is part of a request whose other parts may not be saved. */
  record Unfinished() implements ProducerAnswer {}

  /** The partition knows of more partitions than the node that asked. */
  record Stale() implements ProducerAnswer {}

  /** No leader could answer now. */
  record Unavailable() implements ProducerAnswer {}
}
