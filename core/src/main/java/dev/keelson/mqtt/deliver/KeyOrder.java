package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.GrowthBarrier;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.Extent;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.record.Home;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each key's messages in order across the adding of partitions. A stream's <i>spread</i> is
 * the number of partitions over which its keys are spread. A message that a later spread has placed
 * waits until its key's earlier partitions have been read past all that earlier spreads put there.
 *
 * <p>A Kafka producer may keep to the old spread for minutes. So a partition counts as read past
 * that at the end that it had when the session learned of the new spread, and had {@linkplain
 * GrowthBarrier#close closed} it. Keys also move between old partitions, which would then wait for
 * each other. For those it is enough to have reached both a message that fits only the later
 * spread, and the {@linkplain Milestones offset} from which the leader knew that spread. Either
 * alone can mislead: other partitioners place keys anywhere.
 */
final class KeyOrder {
  /** Of a partition that may still have messages of an earlier spread for the session. */
  private static final class Backlog {
    /** No message that is yet to be acknowledged is of a spread below this. */
    final int firstSpread;

    /** Nor is one that is yet to be sent of a spread below this. */
    int spread;

    long endOffset = UNKNOWN;

    /** Null until this connection has asked for them. */
    @Nullable Milestones milestones;

    Backlog(int firstSpread) {
      this.firstSpread = firstSpread;
      spread = firstSpread;
    }

    /** The spread that the leader knew when it stored this offset, or an earlier one. */
    int knownAt(long offset) {
      return Math.max(firstSpread, milestones == null ? 0 : milestones.partitionsAt(offset));
    }
  }

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Sources sources;
  private final Reading reading;
  private final Map<Long, Backlog> backlogs = new TreeMap<>();

  KeyOrder(Sources sources, Reading reading) {
    this.sources = sources;
    this.reading = reading;
  }

  /**
   * The session has begun on these partitions, from their start or a bookmark. They come in order.
   */
  void onAdded(List<Long> partitionIds) {
    var seen = new TreeSet<String>();
    for (long added : partitionIds) {
      Topic stream = metadata().topicOf(added);
      if (stream == null || !seen.add(stream.name())) {
        continue;
      }
      int knownSpread = Math.max(1, stream.numberOf(added));
      Integer previous = spreadsOf(stream).lower(stream.partitions());
      for (long id : stream.partitionIds().subList(0, previous == null ? 0 : previous)) {
        backlogs.compute(id, (_, old) -> new Backlog(old == null ? knownSpread : old.firstSpread));
      }
    }
  }

  Stream<Long> unknownEnds() {
    return backlogs.entrySet().stream()
        .filter(each -> each.getValue().milestones == null)
        .map(Map.Entry::getKey);
  }

  /**
   * Finds how far a partition must be read. An open transaction would keep it from its end, so it
   * need not be read beyond that if no key there has moved away. Any loop may call.
   */
  void findEnd(long partitionId, Consumer<Optional<PartitionEnd>> answer) {
    PartitionEnd.find(
        sources,
        partitionId,
        found ->
            found.ifPresentOrElse(
                end ->
                    sources
                        .partitions()
                        .findExtent(
                            partitionId,
                            extent -> stopAtTransaction(partitionId, end, extent, answer)),
                () -> answer.accept(found)));
  }

  private void stopAtTransaction(
      long partitionId,
      PartitionEnd end,
      @Nullable Extent extent,
      Consumer<Optional<PartitionEnd>> answer) {
    long stable = extent == null ? end.offset() : extent.stableOffset().orElse(end.offset());
    if (stable >= end.offset()) {
      answer.accept(Optional.of(end));
      return;
    }
    sources
        .movedKeys()
        .search(
            partitionId,
            stable,
            end.offset(),
            isNeeded ->
                answer.accept(
                    Optional.of(isNeeded ? end : new PartitionEnd(stable, end.milestones()))));
  }

  void onEnd(long partitionId, PartitionEnd end) {
    Backlog backlog = backlogs.get(partitionId);
    if (backlog != null) {
      backlog.endOffset = Math.min(backlog.endOffset, end.offset());
      backlog.milestones = end.milestones();
    }
  }

  /**
   * Whether the next message of a partition, which has this key, may be sent now.
   *
   * @param onlyRepeats new messages wait for repeats, so a repeat must wait for no new message
   */
  boolean allows(long partitionId, long offset, Destination place, boolean onlyRepeats) {
    Topic stream = backlogs.isEmpty() ? null : metadata().topicOf(partitionId);
    if (stream == null) {
      return true;
    }
    byte[] key = Utils.toNullableArray(place.keyBytes());
    int number = stream.numberOf(partitionId);
    NavigableSet<Integer> spreads = spreadsOf(stream);
    Backlog own = unsentBacklogOf(partitionId);
    if (own != null && own.milestones == null) {
      return false;
    }
    // A producer that chooses partitions in its own way may fit no spread, and is promised no
    // order.
    var fitting = new TreeSet<>(spreads);
    fitting.removeIf(each -> Home.of(key, each).partition() != number);
    int known = own == null ? stream.partitions() : own.knownAt(offset);
    int byOffset = requireNonNullElse(fitting.floor(known), 0);
    int byKey = requireNonNullElse(fitting.ceiling(own == null ? known : own.spread), 0);
    if (own != null) {
      own.spread = Math.max(own.spread, byKey);
    }
    int enough = number < requireNonNullElse(spreads.lower(byKey), 0) ? byKey : byKey + 1;
    for (int earlier : spreads.headSet(Math.max(byOffset, byKey))) {
      long homeId = stream.partitionId(Home.of(key, earlier).partition());
      Backlog other = homeId == partitionId ? null : unsentBacklogOf(homeId);
      if (other == null || other.firstSpread > earlier) {
        continue;
      }
      Reading.Cursor home = requireNonNull(reading.cursors.get(homeId));
      if (onlyRepeats && home.readOffset >= home.sentBelow) {
        continue;
      }
      // No partition waits for one that is further on by its offsets, so there is no circle.
      int reached = other.knownAt(home.readOffset);
      if ((earlier < byOffset && reached <= earlier)
          || (earlier < byKey && reached <= known && other.spread < enough)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the message lies where its key does not belong by this node's metadata, which may then
   * lack added partitions. Only MQTT's messages tell that once a stream {@linkplain #noteMisplaced
   * has shown} another partitioner.
   */
  boolean hintsAtGrowth(StoredMessage stored) {
    Topic stream = metadata().topicOf(stored.partitionId());
    if (stream == null
        || stream.partitions() == 1
        || stored.place().key() == null
        || (!stored.message().cameByMqtt() && sources.barrier().hasOwnPartitioner(stream))) {
      return false;
    }
    byte[] key = Utils.toNullableArray(stored.place().keyBytes());
    int number = stream.numberOf(stored.partitionId());
    if (Home.of(key, stream.partitions()).partition() == number) {
      return false;
    }
    Backlog backlog = backlogs.get(stored.partitionId());
    return backlog == null || stored.offset() >= backlog.endOffset;
  }

  /**
   * The controller has been asked about a message that {@link #hintsAtGrowth}, and this node knows
   * of no more partitions for that. Without an answer, Kafka's messages must go on too: those of
   * another partitioner would otherwise wait for as long as the controller is down.
   */
  void noteMisplaced(StoredMessage stored, boolean isConfirmed) {
    Topic stream = metadata().topicOf(stored.partitionId());
    if (stream == null || stored.message().cameByMqtt()) {
      return;
    }
    byte[] key = Utils.toNullableArray(stored.place().keyBytes());
    int number = stream.numberOf(stored.partitionId());
    if (!isConfirmed
        || spreadsOf(stream).stream().noneMatch(each -> Home.of(key, each).partition() == number)) {
      sources.barrier().noteOwnPartitioner(stream);
    }
  }

  private @Nullable Backlog unsentBacklogOf(long partitionId) {
    Backlog backlog = backlogs.get(partitionId);
    Reading.Cursor cursor = reading.cursors.get(partitionId);
    if (backlog == null || cursor == null) {
      return null;
    }
    cursor.catchUp();
    return cursor.readOffset < backlog.endOffset ? backlog : null;
  }

  private NavigableSet<Integer> spreadsOf(Topic stream) {
    return Spreads.of(metadata(), stream);
  }

  private Metadata metadata() {
    return sources.cluster().metadata();
  }

  /** A later connection sends again what is unacknowledged, and must keep the order too. */
  void forgetAcknowledged(Unacknowledged unacknowledged) {
    backlogs
        .entrySet()
        .removeIf(
            each -> {
              Reading.Cursor cursor = reading.cursors.get(each.getKey());
              return cursor == null
                  || (unsentBacklogOf(each.getKey()) == null
                      && unacknowledged.doneBelow(cursor) >= each.getValue().endOffset);
            });
  }

  boolean isEmpty() {
    return backlogs.isEmpty();
  }

  void write(Encoder out) {
    out.list(
        backlogs.entrySet(),
        each ->
            out.number(each.getKey().longValue())
                .number(each.getValue().firstSpread)
                .number(each.getValue().endOffset));
  }

  KeyOrder read(Decoder in) {
    for (int left = in.integer(); left > 0; left--) {
      long partitionId = in.number();
      var backlog = new Backlog(in.integer());
      backlog.endOffset = in.number();
      backlogs.put(partitionId, backlog);
    }
    return this;
  }
}
