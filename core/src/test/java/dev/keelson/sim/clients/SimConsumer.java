package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;

import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A consumer that follows a partition from its start. Every answer is checked against the history.
 */
public final class SimConsumer {
  private static final long WAIT_AT_END_NANOS = millis(300);
  private static final long BACK_OFF_NANOS = millis(30);

  private final Simulation simulation;
  private final long partitionId;
  private final Consumer<ByteBuffer> sink;
  private Supplier<SimNode> route;
  private int maxBytes = 64 << 10;
  private long pauseNanos;
  private long offset;
  private int rewinds;
  private boolean stopped;

  /** {@code sink} is given each batch, which is valid until it returns. */
  public SimConsumer(Simulation simulation, long partitionId, Consumer<ByteBuffer> sink) {
    this.simulation = simulation;
    this.partitionId = partitionId;
    this.sink = sink;
    this.route = () -> simulation.entranceTo(partitionId);
  }

  /** Sets how the consumer picks a node for each read. By default it finds the leader. */
  public SimConsumer via(Supplier<SimNode> choice) {
    route = choice;
    return this;
  }

  /** How much it asks for at a time, and how long it rests between reads. */
  public SimConsumer pace(int bytesPerRead, long restNanos) {
    maxBytes = bytesPerRead;
    pauseNanos = restNanos;
    return this;
  }

  public SimConsumer start() {
    read();
    return this;
  }

  public void stop() {
    stopped = true;
  }

  public void seek(long newOffset) {
    offset = newOffset;
    rewinds++;
  }

  public long offset() {
    return offset;
  }

  /** Whether it has read all that is committed. */
  public boolean isAtEnd() {
    return offset >= simulation.history.of(partitionId).answers.endOffset();
  }

  private void read() {
    if (stopped) {
      return;
    }
    int rewindsAtCall = rewinds;
    simulation.read(
        route.get(),
        partitionId,
        offset,
        maxBytes,
        WAIT_AT_END_NANOS,
        result -> {
          long before = offset;
          if (rewinds == rewindsAtCall && !stopped) {
            take(result);
          }
          simulation.after(offset > before ? pauseNanos : BACK_OFF_NANOS, this::read);
        });
  }

  private void take(ReadResult result) {
    switch (result) {
      case ReadResult.Batches read -> {
        for (ByteBuffer batch : read.batches()) {
          sink.accept(batch);
          offset = RecordBatches.offsetAfter(batch);
        }
      }
      case ReadResult.OutOfRange range -> offset = Math.max(offset, range.startOffset());
      case ReadResult.Unavailable _ -> {}
    }
  }
}
