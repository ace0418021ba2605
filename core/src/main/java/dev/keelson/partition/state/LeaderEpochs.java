package dev.keelson.partition.state;

import dev.keelson.partition.PartitionReader.EpochEnd;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.RecoveryPoint.Cut;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's committed changes of leader. Terms jump and are 64 bits wide, so what Kafka clients
 * see is this separate count, which stays the same when a leader only re-elects itself, and has
 * lost none of its entries.
 */
public final class LeaderEpochs {
  private static final int REMEMBERED = 1_000;

  /** About 10 MB of heap, with their copies in the replicas' snapshots. */
  private static final int REMEMBERED_BY_A_NODE = 200_000;

  private static final int ALWAYS_REMEMBERED = 8;

  /** For an absent replica: the epoch that it was last seen in, and one on each side. */
  private static final int KEPT_FOR_ABSENT = 3;

  /** The node of a mark, which says where the epoch before it ended and forgotten ones begin. */
  private static final int FORGOTTEN = -2;

  private static final int NONE = -1;

  /** A leader epoch, the node that led in it, and the offset at which it began. */
  public record Epoch(int number, int node, long startOffset) {
    private static final int BYTES = 16;

    /** The epoch in which {@code leader} would lead next. Its number is {@code lowest} or more. */
    public Epoch followedBy(int leader, long offset, int lowest) {
      return leader == node && number >= lowest
          ? this
          : new Epoch(Math.max(number + 1, lowest), leader, offset);
    }

    public ByteBuffer encode() {
      return ByteBuffer.allocate(BYTES).putInt(number).putInt(node).putLong(startOffset).flip();
    }

    public static Epoch decode(ByteBuffer in) {
      return new Epoch(in.getInt(), in.getInt(), in.getLong());
    }
  }

  private final List<Epoch> epochs = new ArrayList<>(List.of(new Epoch(0, -1, 0)));

  // Numbers of epochs, which only this process knows.
  private int lastWithAllReplicas = NONE;
  private int lastOfAbsentReplica = NONE;

  public LeaderEpochs copy() {
    var copy = new LeaderEpochs();
    copy.epochs.clear();
    copy.epochs.addAll(epochs);
    return copy;
  }

  public Epoch last() {
    return epochs.getLast();
  }

  /** An epoch with no message in it is replaced, as no consumer can ask where it ended. */
  void add(Epoch epoch) {
    if (epoch.startOffset == last().startOffset) {
      epochs.removeLast();
    }
    epochs.add(epoch);
  }

  /**
   * A replica that returns to a snapshot must find its last epoch there, or else keep a copy of its
   * log. So that epoch is remembered until the next absence begins. One that is absent when this
   * state is loaded is taken to have left just then.
   */
  public void noteReplicas(boolean areAllThere) {
    if (areAllThere || lastWithAllReplicas == NONE) {
      lastWithAllReplicas = last().number;
    }
    if (!areAllThere) {
      lastOfAbsentReplica = lastWithAllReplicas;
    }
  }

  /**
   * Keeps to an equal share of what a node remembers for all its {@code replicas}. The end of an
   * epoch that has been forgotten must be found in the log: see {@link #uncertainFrom}. The epochs
   * on both sides of each recovery stay.
   *
   * @param recoveryEpoch the lowest leader epoch since the last recovery, or 0
   */
  public void keepShareAmong(int replicas, int recoveryEpoch) {
    int share = Math.clamp(REMEMBERED_BY_A_NODE / replicas, ALWAYS_REMEMBERED, REMEMBERED);
    if (epochs.size() <= share) {
      return;
    }
    int oldest = epochs.size() - share;
    var kept = new ArrayList<Epoch>();
    int firstNeeded =
        lastOfAbsentReplica == NONE ? oldest : Math.max(0, indexOf(lastOfAbsentReplica) - 1);
    for (int i = 0; i < oldest; i++) {
      Epoch epoch = epochs.get(i);
      boolean isNeeded = i >= firstNeeded && i < firstNeeded + KEPT_FOR_ABSENT;
      if (isNeeded || followsCut(i, recoveryEpoch) || followsCut(i + 1, recoveryEpoch)) {
        kept.add(epoch);
      } else if (!kept.isEmpty() && kept.getLast().node != FORGOTTEN) {
        kept.add(new Epoch(kept.getLast().number, FORGOTTEN, epoch.startOffset));
      }
    }
    epochs.subList(0, oldest).clear();
    epochs.addAll(0, kept);
  }

  private boolean followsCut(int index, int recoveryEpoch) {
    int before = index == 0 ? 0 : epochs.get(index - 1).number;
    int number = epochs.get(index).number;
    boolean followsMark = index > 0 && epochs.get(index - 1).node == FORGOTTEN;
    // The plan may not have known of the survivor's last few epochs, so half the gap is enough.
    return (!followsMark && number - before >= RecoveryPoint.EPOCH_GAP / 2)
        || (before < recoveryEpoch && recoveryEpoch <= number);
  }

  /** Forgets the epochs that have no message below {@code offset}. */
  void rewind(long offset) {
    epochs.removeIf(epoch -> epoch.startOffset >= offset);
    if (!epochs.isEmpty() && last().node == FORGOTTEN) {
      epochs.removeLast(); // The recovery's epoch comes next, and must be known by its gap.
    }
    if (epochs.isEmpty()) {
      epochs.add(new Epoch(0, -1, 0));
    }
  }

  public EpochEnd endOf(int number, long endOffset) {
    if (number > last().number) {
      return new EpochEnd(-1, -1);
    }
    long end = endOffset;
    for (Epoch epoch : epochs.reversed()) {
      if (epoch.number <= number) {
        return new EpochEnd(epoch.number, end);
      }
      end = epoch.startOffset;
    }
    return new EpochEnd(number, end);
  }

  /**
   * As {@link #endOf}, for a consumer. One whose epoch a recovery gave up may have read other
   * messages than those that the survivor did not know to be committed, and is sent back to those
   * of them that are still there.
   */
  public EpochEnd endForConsumer(int number, long startOffset, long endOffset, List<Cut> cuts) {
    EpochEnd end = endOf(number, endOffset);
    int index = indexOf(number);
    if (index == epochs.size() - 1 || (index >= 0 && epochs.get(index).number == number)) {
      return end;
    }
    long certainOffset = end.endOffset();
    for (Cut cut : cuts) {
      if (number < cut.epoch() && cut.epoch() <= epochs.get(index + 1).number) {
        certainOffset = Math.min(certainOffset, cut.savedOffset());
      }
    }
    // A leader takes no message until all before its epoch has committed.
    long lowestOffset = Math.max(startOffset, index < 0 ? 0 : epochs.get(index).startOffset);
    return new EpochEnd(
        end.epoch(), Math.min(end.endOffset(), Math.max(certainOffset, lowestOffset)));
  }

  /**
   * The offset from which {@link #endOf} may count the messages of forgotten epochs to this one, or
   * {@code Long.MAX_VALUE}. A number may also be missing because its epoch had no message.
   */
  public long uncertainFrom(int number) {
    int index = indexOf(number);
    if (index >= epochs.size() - ALWAYS_REMEMBERED) {
      return Long.MAX_VALUE;
    } else if (index < 0) {
      return 0;
    }
    Epoch epoch = epochs.get(index);
    return epochs.get(index + 1).number == epoch.number + 1 ? Long.MAX_VALUE : epoch.startOffset;
  }

  /**
   * Whether these epochs show another leader's message at the offset than {@code earlier} do, of
   * which it is the last message. Forgetting can only make an offset seem to be of a lower epoch.
   */
  public boolean contradicts(LeaderEpochs earlier, long offset) {
    int here = indexAt(offset);
    int there = earlier.indexAt(offset);
    if (here < 0 || there < 0 || epochs.get(here).equals(earlier.epochs.get(there))) {
      return false;
    } else if (epochs.get(here).node == FORGOTTEN) {
      return epochs.get(here).number > earlier.epochs.get(there).number;
    }
    return here >= epochs.size() - ALWAYS_REMEMBERED
        || epochs.get(here).number >= earlier.epochs.get(there).number;
  }

  /**
   * The epoch of the message at this offset. If that is forgotten, null, or with no mark an earlier
   * one.
   */
  public @Nullable Epoch at(long offset) {
    int index = indexAt(offset);
    return index < 0 || epochs.get(index).node == FORGOTTEN ? null : epochs.get(index);
  }

  /** The place of the last epoch that began by this offset, or -1. */
  private int indexAt(long offset) {
    int index = epochs.size() - 1;
    while (index >= 0 && epochs.get(index).startOffset > offset) {
      index--;
    }
    return index;
  }

  /** The place of the last epoch that is not after {@code number}, or -1. */
  private int indexOf(int number) {
    int index = epochs.size() - 1;
    while (index >= 0 && epochs.get(index).number > number) {
      index--;
    }
    return index;
  }

  /** What readers are told of the recoveries that this log has been through. */
  public ReadHistory history(long endOffset, List<Cut> cuts) {
    var recoveries = new ArrayList<ReadHistory.Recovery>();
    for (Cut cut : cuts) {
      if (cut.epoch() <= last().number) {
        EpochEnd kept = endOf(cut.epoch() - 1, endOffset);
        long safeOffset = endForConsumer(cut.epoch() - 1, 0, endOffset, cuts).endOffset();
        recoveries.add(
            new ReadHistory.Recovery(
                kept.epoch(), safeOffset, kept.endOffset(), cut.resumeOffset()));
      }
    }
    return new ReadHistory(last().number, List.copyOf(recoveries));
  }

  int encodedBytes() {
    return 4 + Epoch.BYTES * epochs.size();
  }

  void encode(ByteBuffer out) {
    out.putInt(epochs.size());
    epochs.forEach(epoch -> out.put(epoch.encode()));
  }

  void decode(ByteBuffer in) {
    for (int count = in.getInt(); count > 0; count--) {
      add(Epoch.decode(in));
    }
  }
}
