package dev.keelson.mqtt.deliver;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds where partitions end, as their leaders confirm after it has begun. That is the end of what
 * is stored, since a message behind an open transaction may have been acknowledged. Or it finds
 * where their messages since some time begin.
 */
final class OffsetSearch {
  /** In place of a time: the ends are sought. */
  static final long ENDS = Long.MAX_VALUE;

  private static final long AHEAD_MILLIS = 60_000;
  private static final int AT_ONCE = 64;
  private static final long RETRY_NANOS = Nanos.millis(25);

  private final Sources sources;
  private final Loop loop;
  private final Iterator<Long> unasked;
  private final Runnable onOver;
  private final NavigableMap<Long, Long> offsets = new ConcurrentSkipListMap<>();
  private final long timeMillis;
  private final long deadlineNanos;
  private int open;
  private volatile boolean isCancelled;

  private OffsetSearch(
      Sources sources,
      Collection<Long> partitionIds,
      long timeMillis,
      long patienceNanos,
      Consumer<OffsetSearch> done) {
    this.sources = sources;
    this.timeMillis = timeMillis;
    onOver = () -> done.accept(this);
    loop = sources.loops().current();
    unasked = List.copyOf(partitionIds).iterator();
    deadlineNanos = loop.nanos() + patienceNanos;
  }

  /** Asks each partition at least once. {@code done} runs on {@code home}. */
  static OffsetSearch run(
      Sources sources,
      Collection<Long> partitionIds,
      long timeMillis,
      long patienceNanos,
      Executor home,
      Consumer<OffsetSearch> done) {
    var search =
        new OffsetSearch(
            sources,
            partitionIds,
            timeMillis,
            patienceNanos,
            over -> home.execute(() -> done.accept(over)));
    search.goOn();
    return search;
  }

  /** The offsets that have been found since the last call. Any loop may ask. */
  Map<Long, Long> takeFound() {
    var found = new TreeMap<Long, Long>();
    for (Map.Entry<Long, Long> each; (each = offsets.pollFirstEntry()) != null; ) {
      found.put(each.getKey(), each.getValue());
    }
    return found;
  }

  /** Any loop may call. */
  void cancel() {
    isCancelled = true;
  }

  private void goOn() {
    while (open < AT_ONCE && unasked.hasNext() && !isCancelled) {
      open++;
      ask(unasked.next());
    }
    if (open == 0) {
      onOver.run();
    }
  }

  private void ask(long partitionId) {
    sources
        .partitions()
        .read(
            partitionId,
            Long.MAX_VALUE,
            1,
            0,
            Isolation.STORED,
            result -> loop.execute(() -> onEnd(partitionId, result)));
  }

  /** A batch that is dated ahead answers every search, so its partition is read from the end. */
  private void onEnd(long partitionId, ReadResult result) {
    if (!(result instanceof ReadResult.OutOfRange beyond)) {
      take(partitionId, OptionalLong.empty());
    } else if (timeMillis == ENDS) {
      take(partitionId, OptionalLong.of(beyond.endOffset()));
    } else {
      long soonMillis = sources.partitions().timeMillis() + AHEAD_MILLIS;
      find(
          partitionId,
          timeMillis,
          since ->
              find(
                  partitionId,
                  soonMillis,
                  ahead ->
                      take(
                          partitionId,
                          OptionalLong.of(
                              Math.min(
                                  beyond.endOffset(), since < ahead ? since : Long.MAX_VALUE)))));
    }
  }

  private void find(long partitionId, long millis, LongConsumer then) {
    sources
        .partitions()
        .findByTime(
            partitionId,
            millis,
            found ->
                loop.execute(() -> found.ifPresentOrElse(then, () -> take(partitionId, found))));
  }

  private void take(long partitionId, OptionalLong offset) {
    if (offset.isPresent()) {
      offsets.put(partitionId, offset.getAsLong());
    } else if (loop.nanos() < deadlineNanos
        && sources.cluster().metadata().topicOf(partitionId) != null) {
      loop.schedule(RETRY_NANOS, () -> ask(partitionId));
      return;
    }
    open--;
    goOn();
  }
}
