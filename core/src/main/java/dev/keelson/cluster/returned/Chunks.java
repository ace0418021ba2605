package dev.keelson.cluster.returned;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.loop.Nanos;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;

/** Batches are copied as they are, a chunk at a time, and the ledger is stored after each chunk. */
final class Chunks {
  static final int MAX_BATCHES = 500;

  /** The last batch of a chunk may go beyond this. */
  static final int MAX_BYTES = 256 << 10;

  /** Keeps a copy below 50 MB a second. */
  static final long REST_NANOS = Nanos.millis(5);

  private Chunks() {}

  static int messagesIn(ByteBuffer batch) {
    return RecordBatches.view(batch).countOrNull();
  }

  /** The same for a batch wherever it is stored. */
  static long fingerprintOf(ByteBuffer batch) {
    var header = RecordBatches.view(batch);
    return Hash.of(header.checksum() << 32 | batch.remaining(), header.baseTimestamp());
  }
}
