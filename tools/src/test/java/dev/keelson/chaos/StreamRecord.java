package dev.keelson.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** All that clients sent to one stream and were told of it, and what it holds in the end. */
final class StreamRecord {
  static final long NO_OFFSET = -1;

  enum Answer {
    SAVED,
    REFUSED,
    UNKNOWN
  }

  /**
   * One message, with all its retries.
   *
   * @param message these rise in the order in which a producer sends them
   * @param orderedBy the producer, if it is one whose order is promised; else empty
   */
  record Publish(
      long message,
      int partition,
      String orderedBy,
      long sentNanos,
      long answeredNanos,
      Answer answer,
      long offset) {}

  /** {@code position} is the offset that the reader was due next. */
  record Read(
      String reader, int partition, long position, long offset, long message, long atNanos) {}

  /** The answer to a question about an end offset or a committed offset. */
  record Query(int partition, long askedNanos, long answeredNanos, long offset) {}

  record Commit(
      int partition, long sentNanos, long answeredNanos, boolean confirmed, long offset) {}

  /** What a partition holds in the end: the message at each offset. */
  record Log(NavigableMap<Long, Long> messages, long endOffset) {}

  final String topic;
  final List<TopicPartition> partitions;
  final boolean hasTransactions;
  final Queue<Publish> publishes = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  final Queue<Query> endOffsets = new ConcurrentLinkedQueue<>();
  final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  final Queue<Query> committedOffsets = new ConcurrentLinkedQueue<>();

  /** The producers that have never been told of a gap in their numbers, and would have heard. */
  final Set<String> unbrokenProducers = ConcurrentHashMap.newKeySet();

  /** One for each partition, or none if the stream could not be read. */
  final List<Log> logs = new ArrayList<>();

  StreamRecord(String topic, int partitionCount, boolean hasTransactions) {
    this.topic = topic;
    this.hasTransactions = hasTransactions;
    partitions =
        IntStream.range(0, partitionCount).mapToObj(n -> new TopicPartition(topic, n)).toList();
  }

  StreamRecord copy() {
    var copy = new StreamRecord(topic, partitions.size(), hasTransactions);
    copy.publishes.addAll(publishes);
    copy.reads.addAll(reads);
    copy.endOffsets.addAll(endOffsets);
    copy.commits.addAll(commits);
    copy.committedOffsets.addAll(committedOffsets);
    copy.unbrokenProducers.addAll(unbrokenProducers);
    logs.forEach(log -> copy.logs.add(new Log(new TreeMap<>(log.messages), log.endOffset)));
    return copy;
  }
}
