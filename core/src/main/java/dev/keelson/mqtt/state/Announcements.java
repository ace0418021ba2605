package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.record.ChangeLog;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that are to be retained, and whose publishers have yet to say what became of them. A
 * publisher may be paused or dead, so this reads the streams to find out.
 */
final class Announcements {
  static final int RECORD_KIND = 3;

  /** After so long, an announcement's partition is read even if nobody searches. */
  private static final long QUIET_MILLIS = 1_000;

  /** How often an announcement that stays open is saved again, or dropped if it is overtaken. */
  private static final long REVIEW_MILLIS = 60_000;

  private static final int MAX_ANSWERED_REVIEWS = 15;

  /** A search that waits for rounds in so many partitions. It learns whether they all ended. */
  private record Search(long endsMillis, AtomicInteger rounds, Consumer<Boolean> done) {
    void onRound() {
      if (rounds.decrementAndGet() == 0) {
        done.accept(true);
      }
    }

    void giveUp() {
      if (rounds.getAndSet(0) > 0) {
        done.accept(false);
      }
    }
  }

  /** The announcements for one partition of a stream. It is read in rounds, each up to its end. */
  private final class Watch {
    final long partitionId;
    final String stream;
    final Set<Announcement> open = new LinkedHashSet<>();
    final Queue<Search> waiting = new ArrayDeque<>();

    /** How many of those came before the present round began. */
    int served;

    long lastRoundMillis;
    long answeredMillis;
    boolean isReading;

    Watch(StateRequest.Announce first) {
      partitionId = first.partitionId();
      stream = first.place().stream();
    }

    void startRound() {
      if (!isReading) {
        isReading = true;
        lastRoundMillis = clock.millis();
        served = waiting.size();
        streams.findEnd(partitionId, this::readUpTo);
      }
    }

    /** {@code end} is -1 if the partition did not answer. The next tick then tries again. */
    private void readUpTo(long end) {
      long from = open.stream().mapToLong(each -> each.fromOffset).min().orElse(end);
      if (from < end) {
        streams.read(
            stream,
            partitionId,
            from,
            Isolation.MESSAGES,
            (messages, next) -> {
              messages.forEach(each -> onFound.accept(each.asPublished()));
              for (Announcement each : open) {
                each.fromOffset =
                    each.fromOffset < from ? each.fromOffset : Math.max(each.fromOffset, next);
              }
              readUpTo(next > from ? end : -1);
            });
        return;
      }
      isReading = false;
      answeredMillis = end >= 0 ? lastRoundMillis : answeredMillis;
      if (end >= 0 || open.isEmpty()) {
        List<Search> answered = Stream.generate(waiting::remove).limit(served).toList();
        answered.forEach(Search::onRound);
        if (!waiting.isEmpty()) {
          startRound();
        }
      }
    }

    /** Their askers have asked again by now, so they would pile up while the partition is down. */
    void endOldSearches() {
      while (!waiting.isEmpty() && waiting.element().endsMillis() < clock.millis()) {
        served = Math.max(0, served - 1);
        waiting.remove().giveUp();
      }
    }

    boolean isDue() {
      long quietSince = clock.millis() - QUIET_MILLIS;
      return !waiting.isEmpty()
          || (lastRoundMillis < quietSince
              && open.stream().anyMatch(each -> each.savedMillis < quietSince));
    }

    boolean concerns(TopicFilter filter) {
      return open.stream()
          .anyMatch(each -> filter.matches(TopicFilter.levelsOf(each.said.topic())));
    }
  }

  private final StateClock clock;
  private final ChangeLog log;
  private final StateRoom room;
  private final StreamReads streams;
  private final Consumer<StoredMessage> onFound;
  private final Map<Long, Announcement> byId = new LinkedHashMap<>();
  private final Map<String, List<Announcement>> byTopic = new HashMap<>();
  private final Map<Long, Watch> watches = new TreeMap<>();

  /** {@code onFound} gets every message that is read, announced or not. */
  Announcements(
      StateClock clock,
      ChangeLog log,
      StateRoom room,
      StreamReads streams,
      Consumer<StoredMessage> onFound) {
    this.clock = clock;
    this.log = log;
    this.room = room;
    this.streams = streams;
    this.onFound = onFound;
  }

  void replay(Decoder key, @Nullable Decoder value) {
    forget(key.bits());
    if (value != null) {
      Announcement saved = Announcement.read(value);
      remember(saved);
      if (saved.answeredReviews < MAX_ANSWERED_REVIEWS) {
        watch(saved);
      }
    }
  }

  @Nullable Announcement withId(long id) {
    return byId.get(id);
  }

  List<Announcement> on(String topic) {
    return byTopic.getOrDefault(topic, List.of());
  }

  /** {@code done} learns whether the announcement holds. It does once the log has saved it. */
  void open(Announcement made, Consumer<Boolean> done) {
    remember(made);
    streams.findEnd(
        made.said.partitionId(),
        end -> {
          boolean isWanted = made.equals(withId(made.said.id()));
          if (isWanted && end >= 0) {
            made.fromOffset = end;
            watch(made);
            save(made);
          } else if (isWanted) {
            forget(made.said.id());
          }
          done.accept(isWanted && end >= 0);
        });
  }

  void close(long id) {
    if (forget(id)) {
      log.add(keyOf(id), null);
    }
  }

  /** Says whether every matching message that is stored by now has been found in time. */
  void catchUp(TopicFilter filter, Consumer<Boolean> done) {
    List<Watch> concerned =
        watches.values().stream().filter(each -> each.concerns(filter)).toList();
    var search =
        new Search(
            clock.millis() + Nanos.toMillis(StateRequest.TIMEOUT_NANOS),
            new AtomicInteger(concerned.size() + 1),
            done);
    for (Watch watch : concerned) {
      watch.waiting.add(search);
      watch.startRound();
    }
    search.onRound();
  }

  /**
   * An announcement that is overtaken may end: its message then counts as older than the one that
   * is retained. So may one whose partition has worked for 15 minutes without getting the message,
   * since nodes give a publish up within a minute, and a paused node loses its links and its
   * leaderships. But a node whose clock stood still too may store it even later. So if its topic
   * has no value, by whose offset the client's repeat could be judged, such an announcement stays
   * for that repeat, and its partition is no longer read.
   */
  void tick(LongPredicate isDeleted, Predicate<String> hasValue) {
    for (Announcement each : List.copyOf(byId.values())) {
      boolean isGivenUp = each.answeredReviews == MAX_ANSWERED_REVIEWS;
      boolean isDue = each.fromOffset >= 0 && clock.millis() > each.savedMillis + REVIEW_MILLIS;
      if ((isDue && each.isOvertaken)
          || (isGivenUp && hasValue.test(each.said.topic()))
          || isDeleted.test(each.said.partitionId())) {
        close(each.said.id());
      } else if (isDue && !isGivenUp) {
        review(each);
      }
    }
    List.copyOf(watches.values()).forEach(Watch::endOldSearches);
    List.copyOf(watches.values()).stream().filter(Watch::isDue).forEach(Watch::startRound);
    watches.values().removeIf(each -> each.open.isEmpty() && each.waiting.isEmpty());
  }

  private void review(Announcement open) {
    Watch watch = requireNonNull(watches.get(open.said.partitionId()));
    if (watch.answeredMillis > open.savedMillis && ++open.answeredReviews == MAX_ANSWERED_REVIEWS) {
      watch.open.remove(open);
    }
    save(open);
  }

  private void remember(Announcement made) {
    byId.put(made.said.id(), made);
    byTopic.computeIfAbsent(made.said.topic(), _ -> new ArrayList<>(1)).add(made);
    room.charge(made.said.user(), made.reservedBytes);
  }

  private void watch(Announcement made) {
    watches.computeIfAbsent(made.said.partitionId(), _ -> new Watch(made.said)).open.add(made);
  }

  private boolean forget(long id) {
    Announcement ended = byId.remove(id);
    if (ended != null) {
      on(ended.said.topic()).remove(ended);
      byTopic.remove(ended.said.topic(), List.of());
      room.charge(ended.said.user(), -ended.reservedBytes);
      Watch watch = watches.get(ended.said.partitionId());
      if (watch != null) {
        watch.open.remove(ended);
      }
    }
    return ended != null;
  }

  private void save(Announcement open) {
    open.savedMillis = clock.millis();
    log.add(keyOf(open.said.id()), open.write(new Encoder()).toArray());
  }

  private static byte[] keyOf(long id) {
    return new Encoder().number(RECORD_KIND).bits(id).toArray();
  }
}
