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

    /**
     * Two partitions have no order, unless one message was answered before the other was sent.
     * While partitions are being added, the guide promises none.
     */
    boolean isOlderThan(Write other) {
      return partition == other.partition
          ? offset() < other.offset()
          : wasSavedBefore(other.publish.sentNanos())
              && !isDuringGrowth.getAsBoolean()
              && !other.isDuringGrowth.getAsBoolean();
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

  void checkLatest(long askedNanos, List<KeyMessage> answer) {
    List<Write> saved = savedBefore(askedNanos);
    // Compaction may have removed a tombstone, and all before it.
    List<Write> meant =
        answer.isEmpty()
            ? writes.stream().filter(each -> each.text == null && each.offset() >= 0).toList()
            : List.of(writeOf(answer.getFirst()));
    if (!saved.isEmpty()
        && meant.stream().allMatch(each -> saved.stream().anyMatch(each::isOlderThan))) {
      throw wrong("the latest is not %s, since %s was saved".formatted(meant, saved.getLast()));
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
