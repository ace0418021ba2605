package dev.keelson.cluster.returned;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages of one window are left out of an append. It is shown the window, then the
 * origin, and then the window again. It decodes records, so it runs on a worker. It leaves out:
 *
 * <ul>
 *   <li>a batch that an interrupted attempt has appended;
 *   <li>a message that its producer has retried: with the same content and number, or with the same
 *       content and time in a later epoch, which is how a Kafka client goes on after a gap. A
 *       device's retry may be in one of its {@link LaterHomes}.
 * </ul>
 *
 * <p>Whatever cannot be decoded, or does not fit in memory, is appended.
 */
final class AppendFilter {
  private static final int WINDOW_MESSAGES = 50_000;
  private static final int MAX_MESSAGES = 4 * WINDOW_MESSAGES;
  private static final int MAX_DECODED_BYTES = 8 << 20;
  private static final long ABSENT = Long.MIN_VALUE;
  private static final long AWAITED = ABSENT + 1;
  private static final long FOUND = 0;

  /** Both hashes include the message's producer and its content. */
  private record Message(int index, long byNumber, long byTime, long epoch, long timeMillis) {}

  private final long seed;
  private final LaterHomes laterHomes;
  private final Set<Long> otherPartitionIds = new TreeSet<>();

  // Each is looked up by a hash. The origin's batches change only what the window has put there.
  private final Long2LongHashMap appendedBatches = new Long2LongHashMap(ABSENT);
  private final Long2LongHashMap numbers = new Long2LongHashMap(ABSENT);
  private final Long2LongHashMap epochs = new Long2LongHashMap(ABSENT);
  private final Long2LongCounterMap copiesByTime = new Long2LongCounterMap(0);

  private final Set<Long> devices = new HashSet<>();
  private int messages;
  private long oldestMillis = Long.MAX_VALUE;

  /** {@code seed} keeps a publisher from choosing messages whose hashes collide. */
  AppendFilter(long seed, LaterHomes laterHomes) {
    this.seed = seed;
    this.laterHomes = laterHomes;
  }

  /** The origin's other partitions that may have retries of the window's messages. */
  List<Long> otherPartitionIds() {
    return List.copyOf(otherPartitionIds);
  }

  boolean isFull() {
    return messages >= WINDOW_MESSAGES;
  }

  /** False if no message of the window can have been retried. */
  boolean looksAtMessages() {
    return messages > 0;
  }

  long oldestMillis() {
    return Math.max(0, oldestMillis);
  }

  /** Takes the IDs of self-named producers, before their batches are added. */
  void noteDevices(List<Long> producerIds) {
    devices.addAll(producerIds);
  }

  /** Adds a batch to the window. */
  void expect(ByteBuffer batch, boolean mayBeAppended) {
    if (mayBeAppended) {
      appendedBatches.put(Chunks.fingerprintOf(batch), 0);
    }
    forEachMessage(
        batch,
        message -> {
          if (messages < MAX_MESSAGES) {
            messages++;
            oldestMillis = Math.min(oldestMillis, message.timeMillis);
            numbers.put(message.byNumber, AWAITED);
            epochs.put(message.byTime, message.epoch);
          }
        });
    forEachMovedRetry(
        batch,
        (retry, place) -> {
          if (messages < MAX_MESSAGES) {
            messages++;
            numbers.put(retry.byNumber, AWAITED);
            devices.add(place.producerId());
            if (place.partition() != laterHomes.partition()) {
              otherPartitionIds.add(laterHomes.stream().partitionId(place.partition()));
            }
          }
        });
  }

  /** Takes a batch of one of the {@link #otherPartitionIds}. */
  void seeElsewhere(ByteBuffer batch) {
    if (devices.contains(RecordBatches.view(batch).producerId())) {
      forEachMessage(batch, this::noteInOrigin);
    }
  }

  /**
   * Takes a batch of the origin. The ledger knows of no append from {@code unrecordedOffset} on.
   */
  void see(ByteBuffer batch, long unrecordedOffset) {
    long fingerprint = Chunks.fingerprintOf(batch);
    long copies = appendedBatches.get(fingerprint);
    if (copies != ABSENT && RecordBatches.offsetAfter(batch) > unrecordedOffset) {
      appendedBatches.put(fingerprint, copies + 1);
    }
    forEachMessage(
        batch,
        message -> {
          long epoch = epochs.get(message.byTime);
          if (epoch != ABSENT && message.epoch > epoch) {
            copiesByTime.incrementAndGet(message.byTime);
          }
          noteInOrigin(message);
        });
  }

  private void noteInOrigin(Message message) {
    if (numbers.containsKey(message.byNumber)) {
      numbers.put(message.byNumber, FOUND);
    }
  }

  /** What is to be appended of the window's next batch. */
  Optional<ByteBuffer> whatIsLeftOf(ByteBuffer batch) {
    var kept = new BitSet();
    kept.set(0, Chunks.messagesIn(batch));
    forEachMessage(
        batch,
        message -> {
          kept.set(message.index, !isRetried(message));
          noteInOrigin(message);
        });
    forEachMovedRetry(
        batch,
        (retry, _) -> {
          if (numbers.get(retry.byNumber) == FOUND) {
            kept.clear(retry.index);
          }
        });
    long fingerprint = Chunks.fingerprintOf(batch);
    long copies = appendedBatches.get(fingerprint);
    if (copies > 0) {
      appendedBatches.put(fingerprint, copies - 1);
    }
    if (copies > 0 || kept.isEmpty()) {
      return Optional.empty();
    }
    try {
      boolean isWhole = kept.cardinality() == Chunks.messagesIn(batch);
      return Optional.of(isWhole ? batch : BatchFilter.keepOnly(batch, kept));
    } catch (IOException _) {
      return Optional.of(batch);
    }
  }

  private boolean isRetried(Message message) {
    if (numbers.get(message.byNumber) == FOUND) {
      return true;
    } else if (copiesByTime.get(message.byTime) == 0) {
      return false;
    }
    copiesByTime.decrementAndGet(message.byTime);
    return true;
  }

  private void forEachMessage(ByteBuffer batch, Consumer<Message> visitor) {
    var header = RecordBatches.view(batch);
    if (!header.hasProducerId()) {
      return;
    }
    boolean isOfDevice = devices.contains(header.producerId());
    try (RecordReader records = RecordReader.ofStored(batch)) {
      for (int index = 0; records.next(); index++) {
        if (isOfDevice) {
          visitor.accept(ofDevice(index, header.producerId(), records.contentDigest(), records));
        } else if (records.recordBytes() <= MAX_DECODED_BYTES) {
          visitor.accept(ofKafkaClient(index, header, records));
        }
      }
    } catch (IOException _) {
      // The rest of the batch matches nothing.
    }
  }

  /**
   * Gives each message as it would be in each later home. The origin may have lost all it knew of a
   * device, so every producer counts as one: what is derived from another's ID matches nothing.
   */
  private void forEachMovedRetry(ByteBuffer batch, BiConsumer<Message, LaterHomes.Place> visitor) {
    var header = RecordBatches.view(batch);
    boolean mayBeAtQos2 = header.baseOffset() == header.lastOffset();
    if (!header.hasProducerId() || !(laterHomes.mayExist() || mayBeAtQos2)) {
      return;
    }
    try (RecordReader keys = RecordReader.ofStored(batch);
        RecordReader records = RecordReader.ofStored(batch)) {
      for (int index = 0; keys.next() && records.next(); index++) {
        if (keys.recordBytes() <= MAX_DECODED_BYTES) {
          byte[] key = Utils.toNullableArray(keys.fields().key());
          long digest = records.contentDigest();
          for (LaterHomes.Place place : laterHomes.of(header.producerId(), key)) {
            visitor.accept(ofDevice(index, place.producerId(), digest, records), place);
          }
          if (mayBeAtQos2) {
            for (var place :
                laterHomes.ofRenumbered(header.producerId(), records.sequence(), key)) {
              visitor.accept(
                  ofDevice(index, place.producerId(), digest, 0, records.timeMillis()), place);
            }
          }
        }
      }
    } catch (IOException _) {
      // The rest of the batch matches nothing.
    }
  }

  private Message ofDevice(int index, long producerId, long digest, RecordReader record) {
    return ofDevice(index, producerId, digest, record.sequence(), record.timeMillis());
  }

  /** A device's epoch only tells how its request was cut, so it counts as 0. */
  private Message ofDevice(int index, long producerId, long digest, int sequence, long timeMillis) {
    long identity = Hash.of(Hash.of(Hash.of(seed, producerId), digest), sequence);
    return new Message(index, identity, identity, 0, timeMillis);
  }

  private Message ofKafkaClient(int index, DefaultRecordBatch header, RecordReader record)
      throws IOException {
    RecordReader.Fields fields = record.fields();
    long content = hash(Hash.of(hash(seed, fields.key()), header.producerId()), fields.value());
    for (RecordReader.Header each : fields.headers()) {
      content = hash(hash(content, each.name()), each.value());
    }
    long epoch = header.producerEpoch();
    int sequence = (header.baseSequence() + record.offsetDelta()) & Integer.MAX_VALUE;
    return new Message(
        index,
        Hash.of(content, epoch << 32 | sequence),
        Hash.of(content, record.timeMillis()),
        epoch,
        record.timeMillis());
  }

  private static long hash(long before, @Nullable ByteBuffer field) {
    long hash = Hash.of(before, field == null ? -1 : field.remaining());
    while (field != null && field.hasRemaining()) {
      hash = Hash.of(hash, field.remaining() < Long.BYTES ? field.get() : field.getLong());
    }
    return hash;
  }
}
