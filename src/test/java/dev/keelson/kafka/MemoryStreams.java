package dev.keelson.kafka;

import dev.keelson.stream.Outcome;
import dev.keelson.stream.ReadResult;
import dev.keelson.stream.Streams;
import dev.keelson.stream.Tenure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams in a list, which save at once unless the test takes over. */
final class MemoryStreams implements Streams {
  /** A publish whose outcome the test decides. */
  record Publish(long stream, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {}

  final List<Publish> publishes = new ArrayList<>();
  boolean savesAtOnce = true;
  boolean cutOff;
  int congestedAt = Integer.MAX_VALUE;

  private final Map<Long, Led> tenures = new HashMap<>();
  private final List<Consumer<Tenure>> listeners = new ArrayList<>();

  Led lead(long stream, int epoch) {
    var tenure = new Led(stream, epoch);
    tenures.put(stream, tenure);
    listeners.forEach(listener -> listener.accept(tenure));
    return tenure;
  }

  @Override
  public void publish(long stream, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    publishes.add(new Publish(stream, producerKey, Batches.copy(batch), done));
    Tenure tenure = tenure(stream);
    if (savesAtOnce && tenure != null) {
      tenure.append(batch, done);
    } else if (savesAtOnce) {
      done.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
    }
  }

  @Override
  public @Nullable Tenure tenure(long stream) {
    return tenures.get(stream);
  }

  @Override
  public void read(long stream, long offset, int max, long waitNanos, Consumer<ReadResult> done) {
    throw new UnsupportedOperationException("the Kafka door reads only where it leads");
  }

  @Override
  public boolean isCongested() {
    return publishes.size() >= congestedAt;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void onTenure(Consumer<Tenure> listener) {
    listeners.add(listener);
  }

  /** One stream that this node leads. */
  final class Led implements Tenure {
    final List<Runnable> watchers = new ArrayList<>();
    final List<Runnable> diskReads = new ArrayList<>();
    boolean onDisk;
    boolean deposed;
    int looks;

    private final long stream;
    private final int epoch;
    private final List<ByteBuffer> batches = new ArrayList<>();
    private long startOffset;
    private long endOffset;

    private Led(long stream, int epoch) {
      this.stream = stream;
      this.epoch = epoch;
    }

    void save(ByteBuffer batch) {
      append(batch, _ -> {});
    }

    void end() {
      tenures.remove(stream);
      List.copyOf(watchers).forEach(Runnable::run);
    }

    void finishDiskReads() {
      var reads = List.copyOf(diskReads);
      diskReads.clear();
      reads.forEach(Runnable::run);
    }

    @Override
    public long stream() {
      return stream;
    }

    @Override
    public int epoch() {
      return epoch;
    }

    @Override
    public boolean isOver() {
      looks++;
      return !equals(tenures.get(stream));
    }

    @Override
    public long startOffset() {
      return startOffset;
    }

    @Override
    public long endOffset() {
      return endOffset;
    }

    @Override
    public void read(long offset, int maxBytes, Consumer<ReadResult> done) {
      if (offset < startOffset || offset > endOffset) {
        done.accept(new ReadResult.OutOfRange(startOffset, endOffset));
        return;
      }
      var found = new ArrayList<ByteBuffer>();
      long bytes = 0;
      for (ByteBuffer batch : batches) {
        if (Batches.offsetAfter(batch) > offset) {
          bytes += batch.remaining();
          if (found.isEmpty() || bytes <= maxBytes) {
            found.add(batch);
          }
        }
      }
      Runnable answer = () -> done.accept(new ReadResult.Batches(found, startOffset, endOffset));
      if (onDisk) {
        diskReads.add(answer);
      } else {
        answer.run();
      }
    }

    @Override
    public void findByTime(long timeMillis, Consumer<ReadResult> done) {
      List<ByteBuffer> found =
          batches.stream()
              .filter(batch -> Batches.offsetAfter(batch) > startOffset)
              .filter(batch -> Batches.view(batch).maxTimestamp() >= timeMillis)
              .limit(1)
              .toList();
      done.accept(new ReadResult.Batches(found, startOffset, endOffset));
    }

    @Override
    public EpochEnd endOfEpoch(int asked) {
      return new EpochEnd(Math.min(asked, epoch), asked < epoch ? 0 : endOffset);
    }

    @Override
    public void confirm(Consumer<Boolean> done) {
      done.accept(!deposed);
    }

    @Override
    public void append(ByteBuffer batch, Consumer<Outcome> done) {
      long offset = endOffset;
      ByteBuffer stamped = Batches.copy(batch).putLong(0, offset);
      Batches.view(stamped).setPartitionLeaderEpoch(epoch);
      batches.add(stamped);
      endOffset = Batches.offsetAfter(stamped);
      done.accept(new Outcome.Saved(offset));
      List.copyOf(watchers).forEach(Runnable::run);
    }

    @Override
    public void trimBefore(long offset, Consumer<Outcome> done) {
      startOffset = Math.max(startOffset, offset);
      done.accept(new Outcome.Saved(offset));
    }

    @Override
    public void watch(Runnable watcher) {
      watchers.add(watcher);
    }

    @Override
    public void unwatch(Runnable watcher) {
      watchers.remove(watcher);
    }
  }
}
