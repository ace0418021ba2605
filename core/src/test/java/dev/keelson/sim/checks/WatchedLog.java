package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.DAMAGE_IS_NEVER_SERVED;
import static dev.keelson.sim.checks.Invariant.DURABLE_SURVIVES_POWER_CUT;
import static dev.keelson.sim.checks.Invariant.RECOVERY_YIELDS_A_PREFIX;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.OffHeap;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.sim.Moment;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.Ages;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.LocalRetention;
import dev.keelson.store.Rebuild;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A real log that reports all it does to the {@link PartitionHistory}. It works out for itself what
 * is durable, from positions in the write-ahead log.
 */
public final class WatchedLog implements StoredLog {
  private record Unsynced(long endPosition, WrittenEntry entry) {}

  public final PartitionHistory history;

  /** When this process recovered or created the log. */
  final long openedAtNanos;

  private final StoredLog log;
  private @Nullable Compaction compaction;
  private final Store store;
  private final SimNode node;
  private final Runnable onDelete;
  private final ArrayDeque<Unsynced> unsynced = new ArrayDeque<>(2);
  private WrittenEntry last;
  private WrittenEntry durable;

  /** Whether the log is being cut, and so is read for entries that a recovery has given up. */
  private boolean isGivenUp;

  /** All that {@code log} holds so far must be durable. */
  WatchedLog(StoredLog log, Store store, SimNode node, Runnable onDelete) {
    this.log = log;
    this.store = store;
    this.node = node;
    this.onDelete = onDelete;
    this.history = node.simulation.history.of(log.id());
    openedAtNanos = node.simulation.nanos();
    Placement placement =
        node.isRunning() && log.lastIndex() == 0 ? node.metadata().placement(log.id()) : null;
    if (placement != null) {
      history.noteRestore(placement, node);
    }
    last = endOfRecovered(log, history, node);
    durable = log.lacksRetainedData() ? last.upTo(0) : last;
    for (WrittenEntry at = last;
        log.lacksRetainedData() && at.index >= log.baseIndex();
        at = at.previous()) {
      unsynced.addFirst(new Unsynced(0, at));
    }
    history.recovered(member(), durable, node.previousProcessId());
    noteStart();
  }

  /** The last entry of a log that recovery has found, once the log has been checked. */
  static WrittenEntry endOfRecovered(StoredLog log, PartitionHistory history, SimNode node) {
    WrittenEntry end = history.find(log.lastIndex(), log.termAt(log.lastIndex()));
    boolean sound =
        end != null
            && end.endOffset == log.endOffset()
            && end.upTo(log.commitIndex()).isCommitted()
            && history.wasEverCommitted(log.recoveredSnapshot().index());
    for (WrittenEntry at = end;
        sound && at != null && at.index > log.baseIndex();
        at = at.previous()) {
      sound = log.termAt(at.index - 1) == at.previous().term;
    }
    if (end == null || !sound) {
      throw RECOVERY_YIELDS_A_PREFIX.broken(
          "%s finds %s up to %s, with %d committed and a snapshot at %d"
              .formatted(node, history, end, log.commitIndex(), log.recoveredSnapshot().index()));
    }
    return end;
  }

  long member() {
    return slot().member(store.incarnation());
  }

  ReplicaSlot slot() {
    return new ReplicaSlot(node.id(), log.generation());
  }

  /** See {@link SavedCopies#firstOffsetOf}. */
  long firstOffsetAsASpare() {
    noteStart();
    return history.copies.firstOffsetOf(member());
  }

  public WrittenEntry last() {
    return last;
  }

  /** The last entry that must survive a power cut now, with all the retained data before it. */
  public WrittenEntry durable() {
    WrittenEntry before = durable;
    while (!unsynced.isEmpty()
        && !log.lacksRetainedData()
        && unsynced.getFirst().endPosition <= store.durablePosition()) {
      durable = unsynced.remove().entry;
    }
    if (!durable.equals(before)) {
      history.fsynced(member(), durable);
      noteStart();
    }
    return durable;
  }

  /** An empty log may be one that has lost what its member still counts for. */
  private void noteStart() {
    if (last.index > 0) {
      history.copies.holdsFrom(slot(), member(), log.startOffset());
      history.copies.setCopying(member(), log.lacksRetainedData());
    }
  }

  @Override
  public void append(Entry entry) {
    last = history.append(last, entry, node);
    log.append(entry);
    unsynced.add(new Unsynced(store.appendedPosition(), last));
    node.trace(() -> history + " appends " + last);
  }

  @Override
  public void truncateAfter(long index) {
    node.trace(() -> history + " truncates after " + index);
    forgetAfter(index);
    log.truncateAfter(index);
    node.reached(Moment.TRUNCATION, log.id());
  }

  private void forgetAfter(long index) {
    durable = durable().upTo(index);
    history.fsynced(member(), durable);
    last = last.upTo(index);
    unsynced.removeIf(write -> write.entry.index > index);
  }

  @Override
  public void commit(long index) {
    node.trace(() -> history + " commits " + index);
    durable();
    history.commit(last.upTo(index), last, node);
    log.commit(index);
  }

  @Override
  public void reset(Base base, long startOffset, Snapshot snapshot) {
    node.trace(() -> history + " starts again at " + base + " with state " + snapshot.index());
    WrittenEntry start =
        history.mayHaveRivals()
            ? history.find(base.index(), base.term())
            : history.committedAt(base.index());
    if (start == null
        || !start.isCommitted()
        || start.term != base.term()
        || start.endOffset != base.offset()) {
      throw Invariant.COMMITTED_NEVER_CHANGES.broken(
          "%s starts %s at %s, where %s is committed".formatted(node, history, base, start));
    }
    durable();
    log.reset(base, startOffset, snapshot);
    history.copies.setCopying(member(), log.lacksRetainedData());
    history.copies.startedAgain(slot(), member(), startOffset, node);
    last = start;
    durable = start.upTo(0);
    unsynced.clear();
    unsynced.add(new Unsynced(store.appendedPosition(), start));
    node.reached(Moment.INSTALL, log.id());
  }

  @Override
  public void setAsideAfter(
      long index, long recoveryVersion, long savedOffset, Consumer<Cut> done) {
    node.trace(() -> history + " sets aside what follows " + index);
    log.setAsideAfter(index, recoveryVersion, savedOffset, cut -> done.accept(new WatchedCut(cut)));
    isGivenUp = true;
  }

  @Override
  public void setAsideBetween(long fromOffset, long endOffset, Runnable done) {
    node.trace(() -> history + " sets aside its messages from " + fromOffset);
    log.setAsideBetween(fromOffset, endOffset, done);
  }

  @Override
  public void setAsideFrom(long offset, Runnable done) {
    node.trace(() -> history + " sets aside its last messages, from " + offset);
    log.setAsideFrom(offset, done);
  }

  @Override
  public boolean keepCopyAfter(long index, Consumer<Boolean> done) {
    return log.keepCopyAfter(index, done);
  }

  private final class WatchedCut implements Cut {
    private final Cut cut;

    WatchedCut(Cut cut) {
      this.cut = cut;
    }

    @Override
    public long index() {
      return cut.index();
    }

    @Override
    public long offset() {
      return cut.offset();
    }

    @Override
    public boolean isStale() {
      return cut.isStale();
    }

    @Override
    public void apply(Runnable whenDurable) {
      node.trace(() -> history + " is cut after " + index());
      forgetAfter(index());
      cut.apply(whenDurable);
      if (log.lastIndex() != last.index
          || log.endOffset() != last.endOffset
          || offset() != last.endOffset) {
        throw RECOVERY_YIELDS_A_PREFIX.broken(
            "%s cuts %s beside %s".formatted(node, history, last));
      }
    }
  }

  @Override
  public void delete() {
    node.trace(() -> history + " is deleted");
    durable();
    if (node.isRunning() && !node.promises.wasTamperedWith()) {
      history.copies.deleted(member(), node);
    }
    onDelete.run();
    log.delete();
  }

  @Override
  public void attach(Owner owner) {
    log.attach(
        new Owner() {
          @Override
          public Snapshot snapshot() {
            return owner.snapshot();
          }

          @Override
          public void onDurable() {
            node.trace(() -> history + " is durable to " + log.durableIndex());
            if (log.durableIndex() > durable().index) {
              throw DURABLE_SURVIVES_POWER_CUT.broken(
                  "%s calls %d of %s durable, but has fsynced only %s"
                      .formatted(node, log.durableIndex(), history, durable));
            }
            owner.onDurable();
          }

          @Override
          public void onDamage(long index) {
            node.trace(() -> history + " is damaged at " + index);
            owner.onDamage(index);
          }
        });
  }

  @Override
  public void replay(Consumer<Entry> visitor) {
    log.replay(
        entry -> {
          requireSound(entry, history.find(entry.index(), entry.term()));
          visitor.accept(entry);
        });
  }

  @Override
  public void readFromIndex(long index, int maxBytes, Priority priority, Consumer<Read> done) {
    log.readFromIndex(index, maxBytes, priority, checked(done));
  }

  @Override
  public void readFromOffset(long offset, int maxBytes, Priority priority, Consumer<Read> done) {
    log.readFromOffset(offset, maxBytes, priority, checked(done));
  }

  @Override
  public void findByTime(long timeMillis, long fromOffset, Consumer<Read> done) {
    log.findByTime(timeMillis, fromOffset, checked(done));
  }

  private Consumer<Read> checked(Consumer<Read> done) {
    return read -> {
      if (read instanceof Read.Entries(long firstOffset, List<Entry> entries)) {
        long offset = firstOffset;
        for (Entry entry : entries) {
          if (entry.term() == 0) {
            offset = history.checkRetained(log.base(), offset, Payload.batch(entry.payload()));
          } else {
            requireSound(
                entry,
                isGivenUp
                        || history.mayLoseCommits
                        || history.mayHaveRivals()
                        || isReadForARecovery(entry)
                    ? history.find(entry.index(), entry.term())
                    : history.committedAt(entry.index()));
          }
        }
      }
      done.accept(read);
    };
  }

  /** A recovery reads the controller's log to its end, and so does a node that returns after it. */
  private boolean isReadForARecovery(Entry entry) {
    return log.id() == Cluster.CONTROLLER_PARTITION
        && ((node.simulation.history.hasBegunARecovery && entry.index() > log.commitIndex())
            || last.recoveryVersion < history.lastCommitted().recoveryVersion);
  }

  private void requireSound(Entry entry, @Nullable WrittenEntry expected) {
    if (expected == null || !expected.hasContentOf(entry)) {
      throw DAMAGE_IS_NEVER_SERVED.broken(
          "%s reads %s of %s, which should be %s".formatted(node, entry, history, expected));
    }
  }

  @Override
  public long id() {
    return log.id();
  }

  @Override
  public long generation() {
    return log.generation();
  }

  @Override
  public void setGeneration(long generation) {
    log.setGeneration(generation);
    isGivenUp = false;
    history.fsynced(member(), durable());
    node.trace(() -> history + " is kept as " + MemberIds.describe(List.of(member())));
  }

  @Override
  public Snapshot recoveredSnapshot() {
    return log.recoveredSnapshot();
  }

  @Override
  public Base base() {
    return log.base();
  }

  @Override
  public long startOffset() {
    return log.startOffset();
  }

  @Override
  public boolean lacksRetainedData() {
    return log.lacksRetainedData();
  }

  @Override
  public void compact(@Nullable Compaction compaction) {
    if (compaction != null) {
      history.compaction.allow();
    }
    noteStart(); // A spare that has copied its history may compact from now on.
    this.compaction = compaction;
    log.compact(compaction);
  }

  /** Until the settings change, compaction marks no batch as superseded. */
  public void compactAsAtLevelFive() {
    Compaction usual = requireNonNull(compaction);
    log.compact(
        new Compaction(
            usual.policy(),
            new LevelFiveFormat(usual.format()),
            usual.replicatedIndex(),
            usual.settler()));
  }

  @Override
  public void readPiece(long offset, int maxBytes, Consumer<Rebuild.Piece> done) {
    log.readPiece(
        offset,
        maxBytes,
        piece -> {
          node.trace(
              () ->
                  "%s gives %d batches from %d, with %s"
                      .formatted(history, piece.payloads().size(), offset, piece.marks()));
          done.accept(piece);
        });
  }

  @Override
  public long baseIndex() {
    return log.baseIndex();
  }

  @Override
  public long lastIndex() {
    return log.lastIndex();
  }

  @Override
  public long termAt(long index) {
    return log.termAt(index);
  }

  @Override
  public long durableIndex() {
    return log.durableIndex();
  }

  @Override
  public long commitIndex() {
    return log.commitIndex();
  }

  @Override
  public long endOffset() {
    return log.endOffset();
  }

  @Override
  public boolean messagesFit(long index, long bytes) {
    return log.messagesFit(index, bytes);
  }

  @Override
  public long diskBytes() {
    return log.diskBytes();
  }

  @Override
  public long sizeBytes() {
    return log.sizeBytes();
  }

  @Override
  public @Nullable Entry cached(long index, @Nullable OffHeap room) {
    return log.cached(index, room);
  }

  @Override
  public Recent recent() {
    return log.recent();
  }

  @Override
  public long cachedIndexOf(long offset) {
    return log.cachedIndexOf(offset);
  }

  @Override
  public void restartTombstoneClock(long delayMillis) {
    log.restartTombstoneClock(delayMillis);
  }

  @Override
  public void shedCommands(@Nullable Shedding shedding) {
    log.shedCommands(shedding);
  }

  @Override
  public void retain(long ageMillis, long bytes) {
    // Wall clocks jump, so nothing can be demanded of a partition that is kept by age.
    if (ageMillis >= 0 && ageMillis < Simulation.MAX_CLOCK_ERROR_MILLIS) {
      history.answers.mayKeepOnly(0);
    } else if (bytes >= 0) {
      history.answers.mayKeepOnly(bytes);
    }
    log.retain(ageMillis, bytes);
  }

  @Override
  public void release(long belowOffset, LocalRetention local) {
    log.release(belowOffset, local);
  }

  @Override
  public Ages ages() {
    return log.ages();
  }

  @Override
  public void learn(Ages ages) {
    log.learn(ages);
  }

  @Override
  public long serviceMillis() {
    return log.serviceMillis();
  }

  @Override
  public CleanupOffsets due() {
    return log.due();
  }

  @Override
  public long expiredOffset() {
    return log.expiredOffset();
  }

  @Override
  public void allow(CleanupOffsets offsets) {
    node.trace(() -> history + " is allowed " + offsets);
    history.settings.checkExpiry(offsets.startOffset(), node);
    log.allow(offsets);
  }

  @Override
  public CleanupOffsets allowed() {
    return log.allowed();
  }

  @Override
  public boolean mayHoldDeletedValues() {
    return log.mayHoldDeletedValues();
  }

  @Override
  public long startAt(Base peersBase, List<Entry> entries) {
    return log.startAt(peersBase, entries);
  }

  @Override
  public void repair(List<Entry> entries, Consumer<Boolean> done) {
    log.repair(entries, done);
  }
}
