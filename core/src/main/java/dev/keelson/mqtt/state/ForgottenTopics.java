package dev.keelson.mqtt.state;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Feature;
import java.util.HashMap;
import java.util.Map;

/**
 * When one partition last forgot a topic's removed or expired retained message. A message that a
 * recovery gave up is the newest of a topic that has none only if it was retained after that.
 * Topics share a fixed number of slots, so the answer can be too late, but never too early.
 */
final class ForgottenTopics {
  static final int RECORD_KIND = 7;

  private static final int SLOTS = 1_024;

  /** This slot says when the others began to be kept. */
  private static final int BEGINNING = -1;

  /** A recovery makes the epoch jump, while the clock may go back. */
  record Moment(int epoch, long millis) {
    boolean isBefore(Moment other) {
      return epoch == other.epoch ? millis < other.millis : epoch < other.epoch;
    }

    Encoder write(Encoder out) {
      return out.number(epoch).number(millis).end();
    }

    static Moment read(Decoder in) {
      return in.end(new Moment(in.integer(), in.number()));
    }
  }

  private final CoordinatorRuntime runtime;
  private final Map<Integer, Moment> bySlot = new HashMap<>();

  ForgottenTopics(CoordinatorRuntime runtime) {
    this.runtime = runtime;
  }

  void replay(Decoder key, Decoder value) {
    bySlot.put(key.integer(), Moment.read(value));
  }

  /** Once one leader has begun, its successors go on, whatever feature level they have heard of. */
  void beginIfAllowed() {
    if (bySlot.isEmpty() && runtime.cluster.metadata().isOn(Feature.RETURNED_RETAINED)) {
      save(BEGINNING);
    }
  }

  /** Call this before the topic's record is removed. */
  void add(String topic) {
    if (!bySlot.isEmpty()) {
      save(slotOf(topic));
    }
  }

  boolean mayHaveSince(String topic, Moment moment) {
    Moment last = bySlot.getOrDefault(slotOf(topic), bySlot.get(BEGINNING));
    return last == null || !last.isBefore(moment);
  }

  /** The hash's lowest bits have chosen the partition. */
  private static int slotOf(String topic) {
    return Math.floorMod(Hash.of(topic) >> 8, SLOTS);
  }

  private void save(int slot) {
    var now = new Moment(runtime.leadership.epoch(), runtime.clock.millis());
    bySlot.put(slot, now);
    runtime.log.add(
        new Encoder().number(RECORD_KIND).number(slot).toArray(),
        now.write(new Encoder()).toArray());
  }
}
