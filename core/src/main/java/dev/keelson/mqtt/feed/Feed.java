package dev.keelson.mqtt.feed;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition for all the taps on this node. Taps at the same offset form a cohort, and a
 * read serves every cohort that it passes, which then become one.
 *
 * <p>The foremost cohort always has a read of its own, so a backlog never delays those who keep up.
 * So has the hindmost, which gathers up the devices that return after an outage, and may wait for
 * the bucket. A third read serves the nearest, which is soon done, and every other time goes round
 * all cohorts, so that none waits for ever.
 */
final class Feed {
  private static final int READ_BYTES = 64 << 10;
  private static final long POLL_NANOS = Nanos.seconds(10);
  private static final long RETRY_NANOS = Nanos.millis(25);

  private static final class Cohort {
    final AtomicLong position;
    final Set<Tap> taps = new LinkedHashSet<>();
    final FilterTree<Tap> byFilter = new FilterTree<>();

    Cohort(long offset) {
      position = new AtomicLong(offset);
    }

    void add(Tap tap) {
      taps.add(tap);
      tap.filters.forEach(filter -> byFilter.add(filter, tap));
      tap.position = position;
    }

    void remove(Tap tap) {
      if (taps.remove(tap)) {
        tap.filters.forEach(filter -> byFilter.remove(filter, tap));
      }
    }

    void stop(Tap tap, long offset) {
      remove(tap);
      tap.position = new AtomicLong(offset);
      tap.inbox.add(new Inbox.Item(tap, null, 0));
    }

    Cohort joinedWith(Cohort other) {
      if (other.taps.size() > taps.size()) {
        return other.joinedWith(this);
      }
      other.taps.forEach(this::add);
      return this;
    }
  }

  /** One read at a time. */
  private static final class Lane {
    long offset = -1;
  }

  private final Loop loop;
  private final Partitions partitions;
  private final PageMaker pages;
  private final KnownRules rules;

  /** The lists of topic rules besides this node's own by which a tap may want a message. */
  private final Set<TopicMap> otherLists = new LinkedHashSet<>();

  private final String stream;
  private final long partitionId;

  /** If so, the taps stay where they are, until their subscribers have chosen filters anew. */
  private final BooleanSupplier isRenamed;

  private final Runnable onUnused;
  private final NavigableMap<Long, Cohort> cohorts = new TreeMap<>();
  private final Lane front = new Lane();
  private final Lane near = new Lane();
  private final Lane rear = new Lane();

  /** The history that every tap is known to be of, or -1. */
  private long sharedHistoryId = -1;

  private long roundOffset = Long.MAX_VALUE;
  private boolean isRoundsTurn;

  Feed(
      Loop loop,
      Partitions partitions,
      PageMaker pages,
      KnownRules rules,
      String stream,
      long partitionId,
      BooleanSupplier isRenamed,
      Runnable onUnused) {
    this.stream = stream;
    this.loop = loop;
    this.partitions = partitions;
    this.pages = pages;
    this.rules = rules;
    this.partitionId = partitionId;
    this.isRenamed = isRenamed;
    this.onUnused = onUnused;
  }

  void add(Tap tap) {
    sharedHistoryId = tap.historyId == sharedHistoryId ? sharedHistoryId : -1;
    tap.lists.others().forEach(otherLists::add);
    cohorts.computeIfAbsent(tap.offset(), Cohort::new).add(tap);
    readOn();
  }

  void remove(Tap tap) {
    cohorts.computeIfPresent(
        tap.offset(),
        (_, cohort) -> {
          cohort.remove(tap);
          return cohort.taps.isEmpty() ? null : cohort;
        });
  }

  private void readOn() {
    if (front.offset < 0 && !cohorts.isEmpty()) {
      read(front, cohorts.lastKey(), POLL_NANOS);
    }
    readFirstUnread(rear, cohorts.navigableKeySet());
    readNearOrInTurn();
    if (front.offset < 0 && near.offset < 0 && rear.offset < 0) {
      onUnused.run();
    }
  }

  /** The round goes backwards, since a cohort that has been served moves ahead. */
  private void readNearOrInTurn() {
    if (near.offset >= 0) {
      return;
    }
    if (isRoundsTurn) {
      readFirstUnread(near, cohorts.headMap(roundOffset, false).descendingKeySet());
      roundOffset = near.offset < 0 ? Long.MAX_VALUE : near.offset;
    }
    readFirstUnread(near, cohorts.descendingKeySet());
    isRoundsTurn = !isRoundsTurn;
  }

  private void readFirstUnread(Lane lane, Iterable<Long> offsets) {
    for (Iterator<Long> each = offsets.iterator(); lane.offset < 0 && each.hasNext(); ) {
      long offset = each.next();
      if (offset != front.offset && offset != near.offset && offset != rear.offset) {
        read(lane, offset, 0);
      }
    }
  }

  private void read(Lane lane, long offset, long waitNanos) {
    lane.offset = offset;
    Consumer<@Nullable FeedPage> take =
        page -> {
          boolean hasMoved =
              page != null && page.nextOffset() != offset && !isRenamed.getAsBoolean();
          if (page != null && hasMoved) {
            serve(offset, page);
          }
          loop.schedule(
              hasMoved ? 0 : RETRY_NANOS,
              () -> {
                lane.offset = -1;
                readOn();
              });
        };
    partitions.readEvenIfHidden(
        partitionId,
        offset,
        READ_BYTES,
        waitNanos,
        Isolation.MESSAGES,
        result -> {
          switch (result) {
            case ReadResult.Batches read -> stopTapsNotOf(read.history());
            case ReadResult.OutOfRange range -> stopTapsNotOf(range.history());
            case ReadResult.Unavailable _ -> {}
          }
          pages.make(loop, stream, partitionId, offset, result, take);
        });
  }

  /** After a recovery, offsets that a subscriber has passed may hold other messages. */
  private void stopTapsNotOf(ReadHistory history) {
    if (history.id() == sharedHistoryId) {
      return;
    }
    sharedHistoryId = history.id();
    for (Cohort cohort : cohorts.values()) {
      for (Tap tap : cohort.taps.stream().filter(each -> each.historyId != history.id()).toList()) {
        tap.newHistory = history;
        cohort.stop(tap, cohort.position.get());
      }
    }
    cohorts.values().removeIf(cohort -> cohort.taps.isEmpty());
  }

  private void serve(long offset, FeedPage page) {
    Map<Long, Cohort> passed = cohorts.subMap(offset, Math.max(offset + 1, page.nextOffset()));
    List<Cohort> served = List.copyOf(passed.values());
    passed.clear();
    // A tap's subscriber may have yet to hear of another node's new list.
    otherLists.addAll(rules.ofOtherNodes());
    // Each cohort joins those behind it on the way, so a message is matched once for them all.
    Cohort all = new Cohort(offset);
    int joined = 0;
    for (StoredMessage message : page.messages()) {
      for (;
          joined < served.size() && served.get(joined).position.get() <= message.offset();
          joined++) {
        all = join(all, served.get(joined));
      }
      deliver(all, message);
    }
    for (; joined < served.size(); joined++) {
      all = join(all, served.get(joined));
    }
    all.position.set(page.nextOffset());
    if (!all.taps.isEmpty()) {
      cohorts.merge(page.nextOffset(), all, Cohort::joinedWith);
    }
  }

  private static Cohort join(Cohort behind, Cohort reached) {
    behind.position.set(reached.position.get());
    return behind.joinedWith(reached);
  }

  private void deliver(Cohort cohort, StoredMessage message) {
    int weightBytes = message.message().weightBytes();
    Set<Tap> taps = cohort.byFilter.matching(TopicFilter.levelsOf(message.message().topic()));
    for (TopicMap list : otherLists) {
      taps.addAll(cohort.byFilter.matching(TopicFilter.levelsOf(list.topicOf(message))));
    }
    for (Tap tap : taps) {
      if (tap.inbox.hasRoom()) {
        tap.inbox.add(new Inbox.Item(tap, message, weightBytes));
      } else {
        cohort.stop(tap, message.offset());
      }
    }
  }
}
