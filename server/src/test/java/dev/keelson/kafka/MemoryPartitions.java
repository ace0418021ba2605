package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Extent;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.window.QueueLog;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/** Partitions in a list, which save at once unless the test takes over. */
final class MemoryPartitions implements Partitions {
  /** A publish whose outcome the test decides. */
  record Publish(
      long partitionId,
      long producerKey,
      BatchSender sender,
      ByteBuffer batch,
      Consumer<Outcome> done) {}

  final List<Publish> publishes = new ArrayList<>();
  boolean savesAtOnce = true;
  Outcome answerToQuestions = new Outcome.OutOfSequence(0);
  boolean cutOff;
  boolean sick;
  final Set<Integer> justFailed = new HashSet<>();
  int congestedAt = Integer.MAX_VALUE;

  private final Map<Long, Led> leaderships = new HashMap<>();
  private final List<Consumer<LeaderHandle>> listeners = new ArrayList<>();
  private Runnable onCutOff = () -> {};
  private long tickets;
  private final MajorityClock clock;

  MemoryPartitions(Loop loop) {
    clock = new MajorityClock(loop);
  }

  Led lead(long partitionId, int epoch) {
    var leadership = new Led(partitionId, epoch);
    leaderships.put(partitionId, leadership);
    listeners.forEach(listener -> listener.accept(leadership));
    return leadership;
  }

  @Override
  public void publish(
      long partitionId,
      long producerKey,
      BatchSender sender,
      ByteBuffer batch,
      Consumer<Outcome> done) {
    publishes.add(new Publish(partitionId, producerKey, sender, RecordBatches.copy(batch), done));
    LeaderHandle leadership = leadership(partitionId);
    if (batch.remaining() == DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
      done.accept(answerToQuestions);
    } else if (savesAtOnce && leadership != null) {
      leadership.append(batch, done);
    } else if (savesAtOnce) {
      done.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
    }
  }

  @Override
  public @Nullable LeaderHandle leadership(long partitionId) {
    return leaderships.get(partitionId);
  }

  @Override
  public void read(
      long partitionId,
      long offset,
      int max,
      long waitNanos,
      Isolation isolation,
      Consumer<ReadResult> done) {
    done.accept(new ReadResult.Unavailable());
  }

  @Override
  public void findExtent(long partitionId, Consumer<@Nullable Extent> done) {
    done.accept(null);
  }

  @Override
  public void findByTime(long partitionId, long timeMillis, Consumer<OptionalLong> done) {
    done.accept(OptionalLong.empty());
  }

  @Override
  public void forwardTrim(long partitionId, long offset, Consumer<Boolean> done) {
    done.accept(false);
  }

  @Override
  public void openFollower(long partitionId, Consumer<@Nullable PartitionReader> done) {
    done.accept(null);
  }

  @Override
  public boolean isFitForReaders(int node) {
    return false;
  }

  @Override
  public long takeTicket() {
    return ++tickets;
  }

  @Override
  public boolean isSick() {
    return sick;
  }

  @Override
  public void ask(
      long partitionId,
      long producerKey,
      BatchSender asker,
      long metadataVersion,
      ProducerQuestion question,
      Consumer<ProducerAnswer> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void findMilestones(long partitionId, Consumer<@Nullable Milestones> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void findClosedAt(long partitionId, Consumer<@Nullable Integer> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MajorityClock clock() {
    return clock;
  }

  @Override
  public boolean mayJustHaveFailed(int node, long sinceNanos) {
    return justFailed.contains(node);
  }

  @Override
  public boolean isCongested() {
    return publishes.size() >= congestedAt;
  }

  @Override
  public void onForwardedSaved(ForwardedListener listener) {}

  @Override
  public boolean hasFoundItselfCutOff() {
    return isCutOff();
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void onCutOff(Runnable listener) {
    onCutOff = listener;
  }

  /** As when the control loop is stuck, and so cannot tell its listeners. */
  void cutOffUnannounced() {
    cutOff = true;
  }

  void rejoin() {
    cutOff = false;
  }

  void cutOff() {
    cutOff = true;
    onCutOff.run();
  }

  @Override
  public void onLeadership(Consumer<LeaderHandle> listener) {
    listeners.add(listener);
  }

  /** One partition that this node leads. */
  final class Led implements LeaderHandle, PartitionReader {
    final List<Runnable> watchers = new ArrayList<>();
    final List<Runnable> diskReads = new ArrayList<>();
    boolean onDisk;

    /** The most that a read gives, as when the node paces reads from disk. */
    int chunkBytes = Integer.MAX_VALUE;

    boolean deposed;
    boolean losesPlaceInTrim;
    boolean startsAfterAJump;
    ReadHistory history = ReadHistory.UNTOLD;

    /** If not null, ReadIndex rounds wait here for the test to end them. */
    @Nullable List<Consumer<Boolean>> rounds;

    int looks;

    private final long partitionId;
    private final int epoch;
    private final List<ByteBuffer> batches = new ArrayList<>();
    private final List<ByteBuffer> lent = new ArrayList<>();
    private long startOffset;
    private long endOffset;

    private Led(long partitionId, int epoch) {
      this.partitionId = partitionId;
      this.epoch = epoch;
    }

    @Override
    public ReadHistory history() {
      return history;
    }

    @Override
    public QueueLog queues() {
      throw new UnsupportedOperationException("queues need a real log");
    }

    @Override
    public TrafficCounters traffic() {
      return new TrafficCounters();
    }

    @Override
    public PartitionReader reader() {
      return this;
    }

    void save(ByteBuffer batch) {
      append(batch, _ -> {});
    }

    void end() {
      leaderships.remove(partitionId);
      List.copyOf(watchers).forEach(Runnable::run);
    }

    /** Overwrites what recent reads were shown, as a log may once the loop has moved on. */
    void reuseMemory() {
      lent.forEach(memory -> memory.put(0, new byte[memory.capacity()]));
      lent.clear();
    }

    void finishDiskReads() {
      var reads = List.copyOf(diskReads);
      diskReads.clear();
      reads.forEach(Runnable::run);
    }

    @Override
    public long partitionId() {
      return partitionId;
    }

    @Override
    public int epoch() {
      return epoch;
    }

    @Override
    public boolean isOver() {
      looks++;
      return !equals(leaderships.get(partitionId));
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
    public void read(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done) {
      if (offset < startOffset && startsAfterAJump) {
        ByteBuffer gap = Payload.batch(BatchFilter.gap(offset, startOffset));
        done.accept(new ReadResult.Batches(List.of(gap), startOffset, endOffset));
        return;
      }
      if (offset < startOffset || offset > endOffset) {
        done.accept(new ReadResult.OutOfRange(startOffset, endOffset, ReadHistory.UNTOLD));
        return;
      }
      List<ByteBuffer> found = find(offset, Math.min(maxBytes, chunkBytes));
      var result =
          new ReadResult.Batches(found, startOffset, endOffset, onDisk, ReadHistory.UNTOLD);
      if (onDisk) {
        diskReads.add(() -> done.accept(result));
      } else {
        done.accept(result);
      }
    }

    @Override
    public long readRecent(long offset, int maxBytes, Isolation isolation, BatchSink sink) {
      if (onDisk || offset < startOffset || offset >= endOffset) {
        return offset;
      }
      List<ByteBuffer> found = find(offset, maxBytes);
      for (ByteBuffer batch : found) {
        lent.add(ByteBuffer.allocate(3 + batch.remaining()).position(3).put(batch.duplicate()));
        sink.add(lent.getLast(), 3, batch.remaining());
      }
      return RecordBatches.offsetAfter(found.getLast());
    }

    private List<ByteBuffer> find(long offset, int maxBytes) {
      var found = new ArrayList<ByteBuffer>();
      long bytes = 0;
      for (ByteBuffer batch : batches) {
        if (RecordBatches.offsetAfter(batch) > offset) {
          bytes += batch.remaining();
          if (found.isEmpty() || bytes <= maxBytes) {
            found.add(batch);
          }
        }
      }
      return found;
    }

    @Override
    public void findByTime(long timeMillis, Consumer<ReadResult> done) {
      List<ByteBuffer> found =
          batches.stream()
              .filter(batch -> RecordBatches.offsetAfter(batch) > startOffset)
              .filter(batch -> RecordBatches.view(batch).maxTimestamp() >= timeMillis)
              .limit(1)
              .toList();
      done.accept(new ReadResult.Batches(found, startOffset, endOffset));
    }

    @Override
    public void read(long offset, int maxBytes, Consumer<ReadResult> done) {
      read(offset, maxBytes, Isolation.STORED, done);
    }

    @Override
    public long stableOffset() {
      return endOffset();
    }

    @Override
    public void milestones(Consumer<? super Milestones> done) {
      done.accept(Milestones.NONE);
    }

    @Override
    public void spreads(Consumer<List<Integer>> done) {
      done.accept(List.of(1));
    }

    @Override
    public void closedAt(Consumer<? super Integer> done) {
      done.accept(1);
    }

    @Override
    public void openTransactions(Consumer<List<Transaction.Open>> done) {
      done.accept(List.of());
    }

    @Override
    public void lastOffsetsOfProducers(int most, Consumer<List<Long>> done) {
      var seen = new HashSet<Long>();
      done.accept(
          batches.reversed().stream()
              .map(RecordBatches::view)
              .filter(batch -> batch.hasProducerId() && seen.add(batch.producerId()))
              .map(batch -> batch.baseOffset())
              .limit(most)
              .toList());
    }

    @Override
    public void endOfEpoch(int asked, Consumer<@Nullable EpochEnd> done) {
      done.accept(new EpochEnd(Math.min(asked, epoch), asked < epoch ? 0 : endOffset));
    }

    @Override
    public boolean isConfirmedFor(long ticket) {
      return false;
    }

    @Override
    public void confirm(long ticket, Consumer<Boolean> done) {
      readIndex(done);
    }

    @Override
    public void readIndex(Consumer<Boolean> done) {
      if (rounds == null) {
        done.accept(!deposed);
      } else {
        rounds.add(done);
      }
    }

    @Override
    public void append(ByteBuffer batch, Consumer<Outcome> done) {
      long offset = endOffset;
      ByteBuffer stamped = RecordBatches.copy(batch).putLong(0, offset);
      RecordBatches.view(stamped).setPartitionLeaderEpoch(epoch);
      batches.add(stamped);
      endOffset = RecordBatches.offsetAfter(stamped);
      done.accept(new Outcome.Saved(offset));
      List.copyOf(watchers).forEach(Runnable::run);
    }

    @Override
    public void settleCleanup(boolean interrupts, Consumer<Boolean> done) {
      done.accept(true);
    }

    @Override
    public void trimBefore(long offset, Consumer<Outcome> done) {
      startOffset = Math.max(startOffset, offset);
      done.accept(losesPlaceInTrim ? new Outcome.Unknown() : new Outcome.Saved(offset));
    }

    @Override
    public void watch(Runnable watcher) {
      watchers.add(watcher);
    }

    @Override
    public void watchOnAnyLoop(Runnable watcher) {
      watch(watcher);
    }

    @Override
    public void unwatch(Runnable watcher) {
      watchers.remove(watcher);
    }
  }
}
