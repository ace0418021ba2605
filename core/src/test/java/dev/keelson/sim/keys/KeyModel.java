package dev.keelson.sim.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.keys.KeyMessage;
import dev.keelson.sim.clients.Publish;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** All that was published under one key of one stream, and what a read of that key may say. */
final class KeyModel {
  /**
   * One attempt to publish.
   *
   * @param place the message's place in its batch
   * @param text null for a tombstone
   * @param isDuringGrowth whether partitions were being added between its sending and its answer
   */
  record Write(
      int partition,
      Publish publish,
      int place,
      @Nullable String text,
      BooleanSupplier isDuringGrowth) {
    long offset() {
      return publish.storedAt < 0 ? -1 : publish.storedAt + place;
    }

    boolean wasSavedBefore(long nanos) {
      return publish.isSaved() && publish.sentNanos() + publish.waitNanos() < nanos;
    }

    boolean is(KeyMessage message) {
      ByteBuffer value = message.fields().value();
      return partition == message.partition()
          && offset() == message.offset()
          && publish.timeMillis == message.timeMillis()
          && (text == null ? value == null : UTF_8.encode(text).equals(value));
    }

    /** Two partitions have no order, unless one message was answered before the other was sent. */
    boolean isOlderThan(Write other) {
      return partition == other.partition
          ? offset() < other.offset()
          : wasSavedBefore(other.publish.sentNanos());
    }

    /** While partitions are being added, even the likeliest order can be wrong. */
    boolean isPlainlyOlderThan(Write other) {
      return isOlderThan(other)
          && (partition == other.partition
              || !(isDuringGrowth.getAsBoolean() || other.isDuringGrowth.getAsBoolean()));
    }

    @Override
    public String toString() {
      return "%s at %d:%d".formatted(publish, partition, offset());
    }
  }

  final String stream;
  final String key;
  final List<Write> writes = new ArrayList<>();

  KeyModel(String stream, String key) {
    this.stream = stream;
    this.key = key;
  }

  boolean isBusy() {
    return !writes.isEmpty() && !writes.getLast().publish.isAnswered();
  }

  private List<Write> savedBefore(long nanos) {
    return writes.stream().filter(each -> each.wasSavedBefore(nanos)).toList();
  }

  private Write writeOf(KeyMessage message) {
    return writes.stream()
        .filter(each -> each.is(message))
        .findFirst()
        .orElseThrow(() -> wrong("nobody published " + message));
  }

  /**
   * An answer that is not ambiguous must be the latest. One that is must have a reason, and must
   * name the latest, unless that is a tombstone which compaction may have removed.
   *
   * @param hasMoved whether added partitions have ever given the key another home
   */
  void checkLatest(
      long askedNanos, List<KeyMessage> answer, boolean isAmbiguous, boolean hasMoved) {
    List<Write> saved = savedBefore(askedNanos);
    List<Write> given = answer.stream().map(this::writeOf).toList();
    List<Write> tombstones =
        writes.stream().filter(each -> each.text == null && each.offset() >= 0).toList();
    if (isAmbiguous ? given.size() < 2 && !hasMoved : given.size() > 1) {
      throw wrong("%s is given with ambiguous=%s".formatted(given, isAmbiguous));
    }
    var meant = new ArrayList<>(given);
    if (given.isEmpty() || isAmbiguous) {
      meant.addAll(tombstones); // Compaction may have removed one, and all before it.
    }
    if (!saved.isEmpty()
        && meant.stream().allMatch(each -> saved.stream().anyMatch(each::isOlderThan))) {
      throw wrong("the latest is not %s, since %s was saved".formatted(meant, saved.getLast()));
    } else if (isAmbiguous
        && tombstones.isEmpty()
        && saved.stream().anyMatch(given.getFirst()::isPlainlyOlderThan)) {
      throw wrong("the likeliest of %s is not the first".formatted(given));
    }
  }

  /** {@code pages} is what all the calls of one complete search have given. */
  void checkHistory(
      long askedNanos,
      long fromMillis,
      long toMillis,
      boolean isCompacted,
      List<KeyMessage> pages) {
    Map<Integer, Long> lastOffsets = new HashMap<>();
    var given = new ArrayList<Write>();
    for (KeyMessage message : pages) {
      given.add(writeOf(message));
      Long last = lastOffsets.put(message.partition(), message.offset());
      if (last != null && last >= message.offset()) {
        throw wrong(given.getLast() + " came after offset " + last);
      } else if (message.timeMillis() < fromMillis || message.timeMillis() >= toMillis) {
        throw wrong(given.getLast() + " is outside the times");
      }
    }
    for (Write write : savedBefore(askedNanos)) {
      long time = write.publish.timeMillis;
      boolean mayBeGone =
          isCompacted
              && (write.text == null
                  || writes.stream()
                      .anyMatch(
                          each -> each.partition == write.partition && write.isOlderThan(each)));
      if (time >= fromMillis && time < toMillis && !mayBeGone && !given.contains(write)) {
        throw wrong("the history lacks " + write);
      }
    }
  }

  private AssertionError wrong(String what) {
    return new AssertionError("a read of %s/%s is wrong: %s".formatted(stream, key, what));
  }
}
