package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.state.ForgottenTopics.Moment;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages of one partition, for one leadership.
 *
 * <p>A message is retained only once its stream has it. A client that subscribed in between would
 * get it neither from the stream nor from here, and would keep the old value. So the publisher
 * announces it first, and a search begins by looking in the streams for what is announced.
 */
final class RetainedKeeper {
  static final int RECORD_KIND = 1;

  /** For so long, a topic whose message was removed still refuses older ones that arrive late. */
  private static final long REMOVED_MILLIS = 600_000;

  private static final int PAGE_BYTES = 32 << 10;
  private static final int MAX_VISITS = 1_024;
  private static final int SWEPT_PER_TICK = 64;
  private static final long OVERHEAD_BYTES = 200;

  /**
   * Begins the key of a hidden stream's message, once another stream's has its topic. No filter
   * matches such a key, also in earlier releases.
   */
  private static final String SHELF = "$\0";

  private static final int MAX_UNSHELVED_AT_ONCE = 1_024;

  /** {@code firstRetained} is given only for a message that was taken back after a recovery. */
  private record Kept(
      String user, long sinceMillis, StoredMessage stored, @Nullable Moment firstRetained) {
    Kept(String user, long sinceMillis, StoredMessage stored) {
      this(user, sinceMillis, stored, null);
    }

    byte[] encode() {
      Encoder out = stored.write(new Encoder().text(user).number(sinceMillis));
      return out.ignorable(1, firstRetained, null, moment -> moment.write(out)).end().toArray();
    }

    boolean isRemoval() {
      return !stored.message().payload().hasRemaining();
    }

    long weightBytes() {
      return OVERHEAD_BYTES
          + user.length()
          + stored.message().topic().length()
          + stored.message().weightBytes();
    }

    boolean isOver(long nowMillis) {
      long seconds =
          ApplicationMessage.number(stored.message().text(ApplicationMessage.EXPIRY_SECONDS));
      return (isRemoval() || seconds >= 0)
          && nowMillis > sinceMillis + REMOVED_MILLIS + (isRemoval() ? 0 : seconds * 1_000);
    }
  }

  private final StateClock clock;
  private final ChangeLog log;
  private final StateRoom room;
  private final SettledMetadata metadata;
  private final NavigableMap<String, Kept> byTopic = new TreeMap<>();
  final Announcements announced;
  final ForgottenTopics forgotten;

  private String sweptTo = "";

  /** The content version of the metadata for which the shelf has been gone through. */
  private long shelfVersion = -1;

  RetainedKeeper(
      StateClock clock,
      ChangeLog log,
      StateRoom room,
      StreamReads streams,
      SettledMetadata metadata,
      ForgottenTopics forgotten) {
    this.forgotten = forgotten;
    this.clock = clock;
    this.log = log;
    this.room = room;
    this.metadata = metadata;
    announced = new Announcements(clock, log, room, streams, found -> offer(found, null));
  }

  void replay(Decoder key, @Nullable Decoder value) {
    Kept kept = value == null ? null : read(value);
    apply(key.text(), kept);
    clock.onLoaded(kept == null ? 0 : kept.sinceMillis());
  }

  /** Room is checked here, so that a message for which there is none is not stored at all. */
  void announce(StateRequest.Announce request, boolean hasRoom, Consumer<StateReply> reply) {
    Kept old = byTopic.get(request.topic());
    long noteBytes = OVERHEAD_BYTES + request.user().length() + request.topic().length();
    long moreBytes = noteBytes + request.weightBytes() - (old == null ? 0 : old.weightBytes());
    Announcement earlier = announced.withId(request.id());
    Consumer<Boolean> answer =
        holds -> reply.accept(holds ? StateReply.Plain.DONE : StateReply.Plain.NOT_HERE);
    if (earlier != null) {
      answer.accept(earlier.fromOffset >= 0);
    } else if (hasRoom || room.allows(request.user(), moreBytes, hasValue(request.topic()))) {
      announced.open(new Announcement(request, Math.max(noteBytes, moreBytes)), answer);
    } else {
      reply.accept(StateReply.Plain.NO_ROOM);
    }
  }

  private boolean hasValue(String topic) {
    Kept kept = byTopic.get(topic);
    return kept != null && !kept.isRemoval();
  }

  /** A message whose announcement was dropped is not acknowledged, so its client sends it again. */
  StateReply retain(StateRequest.Retain request) {
    StoredMessage stored = request.stored();
    Announcement own = announced.withId(request.id());
    if (stored != null) {
      offer(stored, own);
    }
    announced.close(request.id());
    return stored != null && own == null && isAfterRetained(stored, true)
        ? StateReply.Plain.LOST
        : StateReply.Plain.DONE;
  }

  /**
   * Retains a message only under an announcement that was open when it was stored, since a search
   * could have missed any other. {@code reported} is the one whose publisher has named the message.
   * That may be a numbered repeat, which is about to be acknowledged. So it replaces a message that
   * is surely older than its original.
   */
  private void offer(StoredMessage stored, @Nullable Announcement reported) {
    String topic = stored.message().topic();
    for (Announcement each : announced.on(topic)) {
      if (each.mayBe(stored)
          ? !each.isOvertaken || isAfterRetained(stored, each.equals(reported))
          : each.equals(reported) && isAfterRetained(stored, false)) {
        replace(new Kept(each.said.user(), clock.millis(), stored));
        return;
      }
    }
  }

  /** This node may not yet know of the new stream, nor that the old one is hidden. */
  private void replace(Kept kept) {
    String topic = kept.stored().message().topic();
    long partitionId = kept.stored().partitionId();
    Kept old = byTopic.get(topic);
    if (old != null
        && !old.isRemoval()
        && old.stored().partitionId() != partitionId
        && (hasLeft(old) || partitionId >= metadata.mark().nextPartitionId())) {
      put(SHELF + old.stored().partitionId() + "\0" + topic, old);
    }
    put(topic, kept);
  }

  private boolean hasLeft(Kept kept) {
    return metadata.hasLeft(kept.stored().partitionId(), kept.stored().place().stream());
  }

  private boolean isLive(Kept kept) {
    return !metadata.isGone(kept.stored().partitionId()) && !hasLeft(kept);
  }

  /**
   * Gives the shelved messages of restored streams their topics back, unless a live stream has a
   * newer one. Returns whether all have been dealt with.
   */
  private boolean unshelve() {
    SettledMetadata.Mark mark = metadata.mark();
    if (shelfVersion == mark.contentVersion()) {
      return true;
    }
    List<String> back =
        byTopic.subMap(SHELF, "$\1").entrySet().stream()
            .filter(each -> isLive(each.getValue()) && isRivalKnown(each.getValue(), mark))
            .map(Map.Entry::getKey)
            .limit(MAX_UNSHELVED_AT_ONCE)
            .toList();
    for (String key : back) {
      Kept shelved = requireNonNull(byTopic.get(key));
      Kept rival = byTopic.get(shelved.stored().message().topic());
      if (rival == null || !isLive(rival)) {
        replace(shelved);
      }
      put(key, null);
    }
    boolean isDone = back.size() < MAX_UNSHELVED_AT_ONCE;
    shelfVersion = isDone ? mark.contentVersion() : -1;
    return isDone;
  }

  private boolean isRivalKnown(Kept shelved, SettledMetadata.Mark mark) {
    Kept rival = byTopic.get(shelved.stored().message().topic());
    return rival == null || rival.stored().partitionId() < mark.nextPartitionId();
  }

  /** Gives {@code ifUnordered} unless the topic's retained message is from the same partition. */
  private boolean isAfterRetained(StoredMessage stored, boolean ifUnordered) {
    Kept old = byTopic.get(stored.message().topic());
    return (old == null || old.stored().partitionId() != stored.partitionId())
        ? ifUnordered
        : old.stored().offset() < stored.offset();
  }

  /** The subscription began before its first page was asked for, so only that page has to wait. */
  void find(StateRequest.FindRetained request, Consumer<StateReply> reply) {
    TopicFilter filter = TopicFilter.of(request.filter());
    Consumer<Boolean> answer =
        isCaughtUp ->
            reply.accept(
                isCaughtUp && unshelve()
                    ? page(filter, request.after(), request.roomBytes())
                    : StateReply.Plain.NOT_HERE);
    if (request.after().isEmpty()) {
      announced.catchUp(filter, answer);
    } else {
      answer.accept(true);
    }
  }

  private StateReply page(TopicFilter filter, String after, long roomBytes) {
    String prefix = filter.literalPrefix();
    var found = new ArrayList<StoredMessage>();
    long bytes = 0;
    int visits = 0;
    String last = after;
    for (var each :
        (after.isEmpty() ? byTopic.tailMap(prefix, true) : byTopic.tailMap(after, false))
            .entrySet()) {
      if (!(filter.hasWildcard()
          ? each.getKey().startsWith(prefix)
          : each.getKey().equals(prefix))) {
        break;
      }
      Kept kept = each.getValue();
      if (!kept.isRemoval()
          && filter.matches(TopicFilter.levelsOf(each.getKey()))
          && isLive(kept)) {
        int weightBytes = kept.stored().message().weightBytes();
        if (bytes + weightBytes > roomBytes) {
          return new StateReply.RetainedPage(found, last, weightBytes);
        }
        found.add(kept.stored());
        bytes += kept.weightBytes();
      }
      last = each.getKey();
      if (bytes >= PAGE_BYTES || ++visits == MAX_VISITS) {
        return new StateReply.RetainedPage(found, last, 0);
      }
    }
    return new StateReply.RetainedPage(found, "", 0);
  }

  void tick() {
    forgotten.beginIfAllowed();
    announced.tick(metadata::isGone, this::hasValue);
    unshelve();
    for (int i = 0; i < SWEPT_PER_TICK; i++) {
      Map.Entry<String, Kept> next = byTopic.higherEntry(sweptTo);
      sweptTo = next == null ? "" : next.getKey();
      if (next == null) {
        return;
      } else if (next.getValue().isOver(clock.millis())
          || metadata.isGone(next.getValue().stored().partitionId())) {
        forgotten.add(sweptTo);
        put(sweptTo, null);
      }
    }
  }

  private void put(String topic, @Nullable Kept kept) {
    apply(topic, kept);
    log.add(
        new Encoder().number(RECORD_KIND).text(topic).toArray(),
        kept == null ? null : kept.encode());
  }

  private void apply(String topic, @Nullable Kept kept) {
    Kept old = kept == null ? byTopic.remove(topic) : byTopic.put(topic, kept);
    if (old != null) {
      room.charge(old.user(), -old.weightBytes());
    }
    if (kept != null) {
      room.charge(kept.user(), kept.weightBytes());
      announced.on(topic).forEach(each -> each.isOvertaken = true);
    }
  }

  /** Takes a message of a {@link DisplacedState}, unless its topic has one here. */
  void adopt(Decoder key, Decoder value) {
    String topic = key.text();
    Kept found = read(value);
    if (!byTopic.containsKey(topic)) {
      put(topic, new Kept(found.user(), clock.millis(), found.stored()));
    }
  }

  /** Null unless the stored record has a retained message. */
  static StateRequest.@Nullable TakeBack offerOf(RecordReader.Fields record, int epoch) {
    ByteBuffer value = record.value();
    if (value == null || new Decoder(requireNonNull(record.key())).integer() != RECORD_KIND) {
      return null;
    }
    Kept kept = read(new Decoder(RecordBatches.copy(value)));
    return new StateRequest.TakeBack(
        kept.user(),
        kept.stored(),
        Objects.requireNonNullElse(kept.firstRetained(), new Moment(epoch, kept.sinceMillis())));
  }

  /**
   * Only an earlier message is replaced: one of the same partition, or one that was itself taken
   * back, or none where none has been removed since. So this may come at any time, and in any
   * order.
   */
  StateReply takeBack(StateRequest.TakeBack lost) {
    String topic = lost.stored().message().topic();
    Kept old = byTopic.get(topic);
    boolean isLater =
        old == null
            ? !forgotten.mayHaveSince(topic, lost.retainedAt())
            : old.firstRetained() != null && old.firstRetained().isBefore(lost.retainedAt());
    if (isAfterRetained(lost.stored(), isLater)) {
      var kept = new Kept(lost.user(), clock.millis(), lost.stored(), lost.retainedAt());
      if (!room.allowsBack(kept.weightBytes() - (old == null ? 0 : old.weightBytes()))) {
        return StateReply.Plain.NO_ROOM;
      }
      put(topic, kept);
    }
    return StateReply.Plain.DONE;
  }

  private static Kept read(Decoder in) {
    return in.end(
        new Kept(
            in.text(), in.number(), StoredMessage.read(in), in.tagged(1, () -> Moment.read(in))));
  }
}
