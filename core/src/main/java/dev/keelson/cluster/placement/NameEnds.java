package dev.keelson.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the offsets of deleted streams ended. A new partition begins beyond those of its name, so
 * that a reader which keeps only a name and an offset skips nothing.
 *
 * <p>Names are divided among the hashes of {@link Metadata#usedNameHash}. Each hash keeps its
 * latest names apart, and one end for all its older ones. Ends are stored less the {@linkplain
 * #lostOffsets offsets that may have been lost}, so a recovery or a restore raises them all.
 */
public final class NameEnds {
  /** The guess for how far a partition has got, if no replica can tell. */
  private static final long UNKNOWN_OFFSETS = 2_000_000_000;

  private static final int NAMES_PER_HASH = 16;

  /** The ends under one hash, the latest last. */
  private static final class Ends {
    final SequencedMap<Long, Long> byName = new LinkedHashMap<>();
    long ofOlderNames;

    Ends(@Nullable ByteBuffer stored) {
      ofOlderNames = stored == null ? 0 : stored.getLong();
      while (stored != null && stored.hasRemaining()) {
        byName.put(stored.getLong(), stored.getLong());
      }
    }

    long of(long nameHash) {
      return byName.getOrDefault(nameHash, ofOlderNames);
    }

    void put(long nameHash, long end) {
      byName.putLast(nameHash, end);
      if (byName.size() > NAMES_PER_HASH) {
        ofOlderNames = Math.max(ofOlderNames, byName.pollFirstEntry().getValue());
      }
    }

    ByteBuffer encode() {
      var out = ByteBuffer.allocate(Long.BYTES * (1 + 2 * byName.size())).putLong(ofOlderNames);
      byName.forEach((nameHash, end) -> out.putLong(nameHash).putLong(end));
      return out.flip();
    }
  }

  private final MetadataDelta delta;
  private final Map<Integer, Ends> changed = new TreeMap<>();

  public NameEnds(MetadataDelta delta) {
    this.delta = delta;
  }

  /** No deleted or lost stream with this {@linkplain Hash#of(String) name} had a higher offset. */
  public long endOf(long nameHash) {
    return lostOffsets() + endsBeside(nameHash).of(nameHash);
  }

  public void raise(long nameHash, long endOffset) {
    if (endOffset > endOf(nameHash)) {
      Ends ends = endsBeside(nameHash);
      ends.put(nameHash, endOffset - lostOffsets());
      changed.put(Metadata.usedNameHash(nameHash), ends);
    }
  }

  public void raiseByAGuess(long nameHash) {
    raise(nameHash, endOf(nameHash) + UNKNOWN_OFFSETS);
  }

  /**
   * A stream leaves its name. A recovery may have taken it far beyond the name's end, so a guess,
   * now or later, counts from there.
   */
  public void onLeaving(Topic stream, boolean isEndUnknown) {
    long nameHash = Hash.of(stream.name());
    for (long partitionId : stream.partitionIds()) {
      raise(nameHash, requireNonNull(delta.placement(partitionId)).recovery().resumeOffset());
    }
    if (isEndUnknown) {
      raiseByAGuess(nameHash);
    }
    store();
  }

  /** Adds what was raised to the delta. */
  public void store() {
    changed.forEach((hash, ends) -> delta.add(ValueFamily.NAME_ENDS.put(hash, ends.encode())));
  }

  private Ends endsBeside(long nameHash) {
    int hash = Metadata.usedNameHash(nameHash);
    Ends known = changed.get(hash);
    return known != null ? known : new Ends(ValueFamily.NAME_ENDS.get(delta, hash));
  }

  private long lostOffsets() {
    return UNKNOWN_OFFSETS
        / RecoveryPoint.EPOCH_GAP
        * lostEpochs(delta, delta.placement(ReplicaManager.CONTROLLER_PARTITION));
  }

  /**
   * A recovery of the controller or a restore may have lost a stream of any name. Each adds at
   * least {@link RecoveryPoint#EPOCH_GAP} to this.
   */
  public static int lostEpochs(ValueFamily.Values values, @Nullable Placement controller) {
    return epochIn(ValueFamily.USED_NAMES.get(values, "any"))
        + (controller == null ? 0 : controller.recovery().epoch());
  }

  /** The epoch in a value of {@link ValueFamily#USED_NAMES}. Release 0.4.0 wrote empty ones. */
  public static int epochIn(@Nullable ByteBuffer used) {
    if (used == null) {
      return 0;
    }
    return used.hasRemaining() ? used.getInt() : RecoveryPoint.EPOCH_GAP;
  }
}
