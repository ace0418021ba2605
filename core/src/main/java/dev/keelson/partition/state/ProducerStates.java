package dev.keelson.partition.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers of each producer, as of its committed entries. It travels in
 * snapshots, so it outlives failover, restart and retention.
 */
final class ProducerStates {
  /**
   * A producer may be forgotten once this many others have written to the partition since it last
   * did, or sooner if a node is short of memory: see {@link ProducerEviction}.
   */
  static final int REMEMBERED = 50_000;

  static final int SEQUENCE_MASK = Integer.MAX_VALUE;

  private static final int FORGOTTEN_AT_ONCE = REMEMBERED / 16;

  /**
   * A client has five batches in flight, and a few more while it changes from one node to another.
   */
  private static final int BATCHES_REMEMBERED = 8;

  /**
   * One producer. Its sequence numbers are counted in 64 bits here; on the wire they wrap at 2^31.
   */
  static final class Producer {
    short epoch;
    long nextSequence;

    /** The first sequence number and the offset of each recent batch, the newest first. */
    private long[] batches = new long[0];

    /** The offset of a sequence number below the next, or -1 if it is no longer known. */
    long offsetOf(long sequence) {
      for (int i = 0; i < batches.length; i += 2) {
        if (sequence >= batches[i]) {
          return batches[i + 1] + sequence - batches[i];
        }
      }
      return -1;
    }

    private long lastOffset() {
      return batches[1];
    }

    private void add(long sequence, long offset) {
      if (batches.length < 2 * BATCHES_REMEMBERED) {
        batches = Arrays.copyOf(batches, batches.length + 2);
      }
      System.arraycopy(batches, 0, batches, 2, batches.length - 2);
      batches[0] = sequence;
      batches[1] = offset;
    }
  }

  record BatchStart(short epoch, int sequence) {}

  /** Null until there is a producer: an empty map is a tenth of what an idle replica takes up. */
  private @Nullable Long2ObjectHashMap<Producer> byKey;

  @Nullable Producer get(long key) {
    return byKey == null ? null : byKey.get(key);
  }

  private void put(long key, Producer producer) {
    if (byKey == null) {
      byKey = new Long2ObjectHashMap<>();
    }
    byKey.put(key, producer);
  }

  /** For a known producer this stores no reference, which would be work for the collector. */
  void record(long key, short epoch, int sequence, int records, long offset) {
    Producer producer = get(key);
    if (producer == null
        || producer.epoch != epoch
        || (producer.nextSequence & SEQUENCE_MASK) != sequence) {
      producer = new Producer();
      producer.epoch = epoch;
      producer.nextSequence = sequence;
      put(key, producer);
    }
    producer.add(producer.nextSequence, offset);
    producer.nextSequence += records;
    if (count() > REMEMBERED + FORGOTTEN_AT_ONCE) {
      keepNewest(REMEMBERED);
    }
  }

  /**
   * Takes back the batches from {@code offset} on. A producer that is left with no remembered batch
   * goes on from where its first such batch began. It is forgotten if that was its beginning, or is
   * not known.
   */
  void rewind(long offset, Map<Long, BatchStart> firstTakenBack) {
    Long2ObjectHashMap<Producer> all = byKey == null ? new Long2ObjectHashMap<>() : byKey;
    byKey = null;
    all.forEachLong(
        (key, producer) -> {
          while (producer.batches.length > 0 && producer.lastOffset() >= offset) {
            producer.nextSequence = producer.batches[0];
            producer.batches = Arrays.copyOfRange(producer.batches, 2, producer.batches.length);
          }
          BatchStart first = firstTakenBack.get(key);
          if (producer.batches.length == 0 && first != null && first.sequence > 0) {
            producer.epoch = first.epoch;
            producer.nextSequence = first.sequence;
            producer.add(first.sequence, offset - 1); // An empty batch, which only gives an age.
          }
          if (producer.batches.length > 0) {
            put(key, producer);
          }
        });
  }

  int count() {
    return byKey == null ? 0 : byKey.size();
  }

  /** Offsets order the producers' last writes, and in the same way on every replica. */
  void keepNewest(int kept) {
    if (byKey != null && count() > Math.max(0, kept)) {
      long[] offsets = byKey.values().stream().mapToLong(Producer::lastOffset).sorted().toArray();
      long newestForgotten = offsets[offsets.length - 1 - Math.max(0, kept)];
      var all = byKey;
      byKey = null;
      all.forEachLong(
          (key, producer) -> {
            if (producer.lastOffset() > newestForgotten) {
              put(key, producer);
            }
          });
    }
  }

  /**
   * The offset of the last batch of each of the {@code most} latest producers, the latest first.
   */
  List<Long> lastOffsets(int most) {
    var latest = new PriorityQueue<Long>();
    if (byKey != null) {
      for (Producer producer : byKey.values()) {
        if (latest.size() < most || producer.lastOffset() > latest.element()) {
          latest.add(producer.lastOffset());
        }
        if (latest.size() > most) {
          latest.remove();
        }
      }
    }
    return latest.stream().sorted(Comparator.reverseOrder()).toList();
  }

  int encodedBytes() {
    return byKey == null
        ? 4
        : 4 + byKey.values().stream().mapToInt(p -> 19 + 8 * p.batches.length).sum();
  }

  void encode(ByteBuffer out) {
    out.putInt(count());
    if (byKey == null) {
      return;
    }
    byKey.forEachLong(
        (key, producer) -> {
          out.putLong(key).putShort(producer.epoch).putLong(producer.nextSequence);
          out.put((byte) (producer.batches.length / 2));
          for (long value : producer.batches) {
            out.putLong(value);
          }
        });
  }

  void decode(ByteBuffer in) {
    for (int count = in.getInt(); count > 0; count--) {
      var producer = new Producer();
      put(in.getLong(), producer);
      producer.epoch = in.getShort();
      producer.nextSequence = in.getLong();
      producer.batches = new long[2 * in.get()];
      if (producer.batches.length == 0) {
        throw new IllegalArgumentException("a producer has no batch");
      }
      Arrays.setAll(producer.batches, _ -> in.getLong());
    }
  }
}
