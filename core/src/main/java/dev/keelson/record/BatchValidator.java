package dev.keelson.record;

import dev.keelson.loop.Loop;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the records in batches with a {@link RecordScan}: on the loop when that is quicker than
 * handing over to another thread, and otherwise in the background.
 */
public final class BatchValidator {
  /** About half a millisecond. Compressed batches share this much in each cycle. */
  private static final long LOOP_WORK = 256 << 10;

  /** What starting a codec costs, however small the batch. */
  private static final long CODEC_WORK = 4 << 10;

  private static final int MAX_COMPRESSED_BYTES_ON_LOOP = 32 << 10;

  private final Loop loop;
  private final Executor background;
  private final Executor onLoop;
  private final BufferSupplier loopBuffers = BufferSupplier.create();
  private long cycleNanos = -1;
  private long cycleWorkLeft;

  public BatchValidator(Loop loop, Executor background, Executor onLoop) {
    this.loop = loop;
    this.background = background;
    this.onLoop = onLoop;
  }

  /** Null if the batch is too much work for the loop. */
  public RecordScan.@Nullable Result scanNow(ByteBuffer bytes, DefaultRecordBatch batch) {
    boolean compressed = batch.compressionType() != CompressionType.NONE;
    if (cycleNanos != loop.nanos()) {
      cycleNanos = loop.nanos();
      cycleWorkLeft = LOOP_WORK;
    }
    if (compressed && (cycleWorkLeft <= 0 || bytes.remaining() > MAX_COMPRESSED_BYTES_ON_LOOP)) {
      return null;
    }
    var scan = new RecordScan(bytes, batch, compressed ? cycleWorkLeft : LOOP_WORK);
    RecordScan.Result result = scan.run(RecordScan.Sought.NOTHING, loopBuffers);
    if (compressed) {
      cycleWorkLeft -= CODEC_WORK + scan.work();
    }
    return scan.ranOutOfWork() ? null : result;
  }

  /**
   * Scans in the background. Leave {@code bytes} alone until {@code done}, which runs on the loop.
   *
   * @return a task that abandons the scan if it has not begun, and lets go of its memory
   */
  public Runnable scanLater(
      ByteBuffer bytes, RecordScan.Sought sought, Consumer<RecordScan.Result> done) {
    var scan = new RecordScan(bytes, RecordBatches.view(bytes), Long.MAX_VALUE);
    var job = new FutureTask<>(() -> runAndReport(scan, sought, done), true);
    background.execute(job);
    return () -> job.cancel(false);
  }

  private void runAndReport(
      RecordScan scan, RecordScan.Sought sought, Consumer<RecordScan.Result> done) {
    RecordScan.Result result = new RecordScan.Unsound(Refusal.of(Errors.CORRUPT_MESSAGE));
    try {
      result = scan.run(sought, BufferSupplier.NO_CACHING);
    } finally {
      RecordScan.Result outcome = result;
      onLoop.execute(() -> done.accept(outcome));
    }
  }
}
