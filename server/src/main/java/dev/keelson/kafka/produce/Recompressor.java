package dev.keelson.kafka.produce;

import dev.keelson.kafka.network.Call;
import dev.keelson.record.Recompression;
import dev.keelson.record.RecordRules;
import dev.keelson.record.RecordScan;
import dev.keelson.record.Refusal;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Converts batches to their topics' codecs. That can take a hundred times as long as checking them,
 * so it has threads of its own, and holds up no publish to a topic that does not ask for it.
 *
 * @param threads gets at most one task for each connection
 */
public record Recompressor(Executor threads) {
  /**
   * Leave {@code batch} alone until {@code done}, which runs on the call's loop.
   *
   * @return a task that abandons the work if it has not begun, and lets go of its memory
   */
  Runnable start(
      Call call,
      ByteBuffer batch,
      RecordRules.Codec codec,
      int maxBytes,
      Consumer<Recompression> done) {
    Consumer<Recompression> report = result -> call.loop().execute(() -> done.accept(result));
    var job = new FutureTask<>(() -> runAndReport(batch, codec, maxBytes, report), true);
    threads.execute(job);
    return () -> job.cancel(false);
  }

  private static void runAndReport(
      ByteBuffer batch, RecordRules.Codec codec, int maxBytes, Consumer<Recompression> done) {
    var result =
        new Recompression(batch, new RecordScan.Unsound(Refusal.of(Errors.CORRUPT_MESSAGE)));
    try {
      result = Recompression.of(batch, codec, maxBytes);
    } finally {
      done.accept(result);
    }
  }
}
