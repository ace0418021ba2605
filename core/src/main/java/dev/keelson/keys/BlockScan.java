package dev.keelson.keys;

import dev.keelson.partition.Partitions;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a key in the batches of one read, and makes their {@link KeyBlock}. Batches are
 * unpacked a message at a time: once to hash the keys, and again only if a hash matched.
 *
 * <p>It runs on a scanner's thread, and shares nothing with the loop until it has ended.
 */
final class BlockScan {
  /** A scan takes no further batch once it has unpacked so much. */
  private static final int UNPACKED_BYTES = 512 << 10;

  /** A log counts at most so much more than a batch towards the size of a read. */
  private static final int ENTRY_BYTES = 64;

  /** A batch with more, which only compression allows, is scanned each time. */
  private static final int MAX_FILTERED_MESSAGES = 200_000;

  /**
   * Which offsets are scanned.
   *
   * @param wantedTo messages are wanted up to here
   * @param blockTo the block ends here at the latest
   */
  record Range(long from, long wantedTo, long blockTo) {}

  /** A producer's open transaction. */
  record Writer(long producerId, short epoch) {
    static @Nullable Writer of(RecordBatch batch) {
      return batch.isTransactional() ? new Writer(batch.producerId(), batch.producerEpoch()) : null;
    }
  }

  private final KeyQuestion question;
  private final int hash;
  private final Range range;
  private final @Nullable Writer ignored;
  private final CRC32C hasher = new CRC32C();
  private final RecordReader.Sink intoHasher = hasher::update;
  private KeyBlock.@Nullable Builder builder;
  private int messagesLeft;
  private long bytesLeft;
  private long unpackedBytes;
  private long scannedTo;

  /** If the latest is wanted, only that. */
  final List<KeyMessage> found = new ArrayList<>();

  /** All the key's messages before this offset are among those {@link #found}. */
  long searchedTo;

  boolean isLastTransactional;

  /** Whether the batch at {@link #searchedTo} cannot be read. */
  boolean isUnreadable;

  @Nullable KeyBlock block;

  BlockScan(KeyQuestion question, Range range, int messages, long bytes, @Nullable Writer ignored) {
    this.question = question;
    this.range = range;
    this.ignored = ignored;
    hash = KeyBlock.hashOf(question.key());
    messagesLeft = messages;
    bytesLeft = bytes;
    scannedTo = range.from;
    searchedTo = range.from;
  }

  static RecordBatch headerOf(ByteBuffer batch) {
    return MemoryRecords.readableRecords(batch.slice()).batchIterator().next();
  }

  void run(List<ByteBuffer> batches, boolean makesBlock) {
    builder = makesBlock ? new KeyBlock.Builder() : null;
    try {
      for (ByteBuffer batch : batches) {
        boolean isWanted = searchedTo == scannedTo && scannedTo < range.wantedTo && !isFull();
        if (scannedTo >= range.blockTo
            || unpackedBytes >= UNPACKED_BYTES
            || (builder == null && !isWanted)) {
          break;
        }
        scan(batch, isWanted);
      }
    } catch (IOException | RuntimeException _) {
      isUnreadable = searchedTo < range.wantedTo && !isFull();
    }
    if (builder != null && scannedTo > range.from) {
      block = builder.build(range.from);
    }
  }

  private void scan(ByteBuffer bytes, boolean isWanted) throws IOException {
    RecordBatch batch = headerOf(bytes);
    long stoppedAt = batch.nextOffset();
    if (!batch.isControlBatch() && (ignored == null || !ignored.equals(Writer.of(batch)))) {
      BitSet candidates = hashKeys(bytes);
      if (isWanted && !candidates.isEmpty()) {
        stoppedAt = collect(bytes, batch, candidates);
      }
    }
    scannedTo = Math.max(scannedTo, batch.nextOffset());
    if (builder != null) {
      builder.endBatch(Math.min(scannedTo, range.blockTo), bytes.remaining() + ENTRY_BYTES);
    }
    if (isWanted) {
      searchedTo = Math.max(searchedTo, Math.min(stoppedAt, range.wantedTo));
    }
  }

  /** Returns the places in the batch of the wanted messages whose keys have the right hash. */
  private BitSet hashKeys(ByteBuffer batch) throws IOException {
    var candidates = new BitSet();
    try (var records = RecordReader.ofStored(batch.slice())) {
      for (int place = 0; records.next(); place++) {
        unpackedBytes += records.recordBytes();
        if (!records.hasKey()) {
          continue;
        }
        hasher.reset();
        records.passKey(intoHasher);
        int keyHash = (int) hasher.getValue();
        long time = records.timeMillis();
        if (builder != null) {
          builder.add(keyHash, time);
          builder = builder.messages() > MAX_FILTERED_MESSAGES ? null : builder;
        }
        long offset = records.offset();
        if (keyHash == hash
            && offset >= range.from
            && offset < range.wantedTo
            && question.overlaps(time, time)) {
          candidates.set(place);
        }
      }
    }
    return candidates;
  }

  /** Returns the offset at which the page was full, or else the batch's end. */
  private long collect(ByteBuffer bytes, RecordBatch batch, BitSet candidates) throws IOException {
    try (var records = RecordReader.ofStored(bytes.slice())) {
      for (int place = 0; place < candidates.length() && records.next(); place++) {
        if (!candidates.get(place)) {
          continue;
        } else if (isFull()) {
          return records.offset();
        } else if (records.recordBytes() > Partitions.MAX_BATCH_BYTES) {
          throw new IOException("a message unpacks to more than 8 MiB");
        }
        RecordReader.Fields fields = records.fields();
        if (question.key().equals(fields.key())) {
          add(KeyMessage.of(records.offset(), records.timeMillis(), fields));
          isLastTransactional = batch.isTransactional();
        }
      }
    }
    return batch.nextOffset();
  }

  private void add(KeyMessage message) {
    if (question.wantsLatest()) {
      found.clear();
    } else {
      messagesLeft--;
      bytesLeft -= message.heapBytes();
    }
    found.add(message);
    searchedTo = message.offset() + 1;
  }

  private boolean isFull() {
    return messagesLeft <= 0 || bytesLeft <= 0;
  }
}
