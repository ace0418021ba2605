package dev.keelson.partition.replica;

import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Cut;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The entries of one replica that a recovery has given up. They may have been acknowledged, and be
 * nowhere else, so they are set aside in files. Then the log is cut before them, and the state is
 * taken back to match. The replica is fenced meanwhile and keeps its old generation, so after a
 * crash it starts over.
 */
final class GivenUpEntries {
  private static final int READ_BYTES = 1 << 20;

  private final Replica replica;
  private boolean underWay;
  private boolean cannotBeUndone;
  private boolean wholeLogIsSetAside;

  GivenUpEntries(Replica replica) {
    this.replica = replica;
  }

  /**
   * As {@link RecoveryPoint#keptIndex}, unless the log lacks history, or the state has proved
   * impossible to take back.
   */
  long keptIndex(RecoveryPoint point, boolean isSurvivor) {
    return cannotBeUndone || replica.lacksHistory()
        ? RecoveryPoint.NOTHING
        : point.keptIndex(replica.log(), replica.stateIndex(), isSurvivor);
  }

  /**
   * Whether all that follows {@code keptIndex} has been dealt with. If not, this begins to, and
   * {@code retry} runs when it is worth asking again.
   */
  boolean areSetAside(RecoveryPoint point, long keptIndex, Runnable retry) {
    StoredLog log = replica.log();
    if (underWay) {
      return false;
    } else if (keptIndex == RecoveryPoint.NOTHING
        ? wholeLogIsSetAside || log.startOffset() == log.endOffset()
        : keptIndex == log.lastIndex() && !point.undoes(replica.stateIndex(), keptIndex)) {
      return true;
    }
    underWay = true;
    replica.fence();
    Runnable done =
        () -> {
          underWay = false;
          retry.run();
        };
    log.setAsideAfter(
        keptIndex,
        point.versionToSetAside(log, replica.stateIndex(), replica.state().endOffset()),
        point.savedOffset(),
        cut -> {
          if (keptIndex == RecoveryPoint.NOTHING) {
            wholeLogIsSetAside = !cut.isStale();
            done.run();
          } else {
            readFrom(cut.index() + 1, replica.state().new Undo(), cut, done);
          }
        });
    return false;
  }

  /** Goes through the entries that are to go, as far as they can be read. */
  private void readFrom(long index, PartitionState.Undo undo, Cut cut, Runnable done) {
    if (index > replica.log().commitIndex()) {
      // No read gives entries that are not known to be committed. They are all in memory.
      LongStream.rangeClosed(index, replica.log().lastIndex())
          .mapToObj(replica.log()::cached)
          .filter(Objects::nonNull)
          .forEach(entry -> see(entry, undo));
      apply(undo, cut, done);
      return;
    }
    replica
        .log()
        .readFromIndex(
            index,
            READ_BYTES,
            Priority.BACKGROUND,
            read -> {
              if (read instanceof Read.Entries found && !found.entries().isEmpty()) {
                found.entries().forEach(entry -> see(entry, undo));
                readFrom(index + found.entries().size(), undo, cut, done);
              } else {
                apply(undo, cut, done);
              }
            });
  }

  /**
   * A marker's batches may lie before the cut, and must be set aside too in case they are aborted.
   */
  private void see(Entry entry, PartitionState.Undo undo) {
    cannotBeUndone |= entry.kind() == Entry.Kind.DATA && Payload.isMarker(entry.payload());
    if (entry.index() <= replica.log().commitIndex()) {
      undo.see(entry);
    }
  }

  private void apply(PartitionState.Undo undo, Cut cut, Runnable done) {
    boolean undoes = replica.stateIndex() > cut.index();
    cannotBeUndone |= undoes && !undo.isPossible(replica.log().startOffset());
    if (cut.isStale() || cannotBeUndone) {
      done.run();
      return;
    }
    if (undoes) {
      undo.rewindTo(cut.index(), cut.offset());
    } else {
      replica.state().truncateAfter(cut.index());
    }
    // A leader may have allowed more than the state does, and new messages will take those offsets.
    replica.log().allow(replica.state().cleanup());
    replica.raft().rewindTo(cut.index());
    cut.apply(done);
  }
}
