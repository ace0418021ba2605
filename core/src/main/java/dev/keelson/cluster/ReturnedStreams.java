package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.ValueFamily.APPENDED;
import static dev.keelson.cluster.metadata.ValueFamily.APPEND_ORDERS;
import static dev.keelson.cluster.metadata.ValueFamily.LEDGERS;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings.Origin;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.ValueFamily.Values;
import dev.keelson.schema.Decoder;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata says of returned streams. A returned stream holds the messages that its
 * <i>origin</i> had lost, and that came back on some node's disk. It lasts until an operator
 * deletes it.
 */
public final class ReturnedStreams {
  private static final int MAX_BYTES_OF_DELETED_LEDGERS = 256 << 10;

  private ReturnedStreams() {}

  /** Any loop may ask. */
  public static List<Topic> allIn(Metadata metadata) {
    return List.copyOf(metadata.returnedTopics());
  }

  /** Null if the topic is not a returned stream, or its origin has been deleted. */
  public static @Nullable Topic originOf(Topic topic, Metadata metadata) {
    Origin origin = topic.settings().returnedFrom();
    return origin == null ? null : metadata.topic(origin.id());
  }

  /** The name by which access rules judge a stream: for a returned stream, its origin's. */
  public static String nameForRules(String name, Metadata metadata) {
    Topic topic = metadata.topic(name);
    Origin origin = topic == null ? null : topic.settings().returnedFrom();
    if (origin == null) {
      return name;
    }
    Topic present = metadata.topic(origin.id());
    return present == null ? origin.name() : present.name();
  }

  /**
   * Whether release 0.5.0 or older was told to append this returned stream to its origin, and has
   * not finished. No later release begins or continues an append.
   */
  public static boolean hasUnfinishedAppend(Topic topic, Values values) {
    Origin origin = topic.settings().returnedFrom();
    return origin != null && topic.id().equals(APPEND_ORDERS.get(values, origin.name()));
  }

  /** For a node that cannot be asked. Given-up nodes may not have heard of their recovery. */
  public static boolean mayHaveMessagesToReturn(int node, Metadata metadata) {
    return metadata.lastRecoveryVersion() > 0 || ValueFamily.HAS_SET_ASIDE.has(metadata, node);
  }

  /** Whether the value is a ledger that was not made from the one that it would replace. */
  public static boolean isStale(String key, ByteBuffer value, MetadataDelta delta) {
    return LEDGERS.owns(key) && revisionOf(value) != revisionOf(delta.value(key)) + 1;
  }

  /** The returned stream to which a change of this value adds messages, if there is one. */
  public static Optional<Topic> filledBy(String key, MetadataDelta delta) {
    if (!LEDGERS.owns(key)) {
      return Optional.empty();
    }
    Topic origin = delta.committed().topicOf(Long.parseLong(LEDGERS.nameIn(key)));
    return Optional.ofNullable(origin)
        .flatMap(each -> of(each, delta.committed()))
        .filter(returned -> !hasUnfinishedAppend(returned, delta));
  }

  public static Optional<Topic> of(Topic origin, Metadata metadata) {
    return metadata.returnedTopics().stream()
        .filter(topic -> origin.equals(originOf(topic, metadata)))
        .findFirst();
  }

  /**
   * Removes the values that end with a stream. Its ledgers stay if it can be restored, since the
   * set-aside files do. But the backup may lack what an unfinished append has recorded.
   */
  public static void onDeletion(Topic topic, MetadataDelta delta) {
    List<Long> withLedgers =
        topic.partitionIds().stream().filter(id -> LEDGERS.has(delta, id)).toList();
    if (!withLedgers.isEmpty()) {
      if (ValueFamily.ARCHIVE.has(delta, ValueFamily.ONLY)
          && of(topic, delta.committed())
              .filter(each -> hasUnfinishedAppend(each, delta))
              .isEmpty()) {
        trimLedgersOfDeletedStreams(delta);
      } else {
        withLedgers.forEach(id -> delta.add(LEDGERS.delete(id)));
      }
    }
    if (APPENDED.has(delta, topic.name())) {
      delta.add(APPENDED.delete(topic.name()));
    }
    if (hasUnfinishedAppend(topic, delta)) {
      delta.add(APPEND_ORDERS.delete(requireNonNull(topic.settings().returnedFrom()).name()));
    }
  }

  /** Keeps those of the newest partitions. */
  private static void trimLedgersOfDeletedStreams(MetadataDelta delta) {
    List<Long> newestFirst =
        LEDGERS.names(delta.committed()).stream()
            .map(Long::valueOf)
            .filter(id -> delta.committed().placement(id) == null && delta.placement(id) == null)
            .sorted(Comparator.reverseOrder())
            .toList();
    long bytes = 0;
    for (long id : newestFirst) {
      ByteBuffer ledger = LEDGERS.get(delta, id);
      bytes += ledger == null ? 0 : ledger.remaining();
      if (ledger != null && bytes > MAX_BYTES_OF_DELETED_LEDGERS) {
        delta.add(LEDGERS.delete(id));
      }
    }
  }

  private static long revisionOf(@Nullable ByteBuffer ledger) {
    return ledger == null ? 0 : new Decoder(ledger).number();
  }
}
