package dev.keelson.cluster.archive;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The partitions to which some transaction coordinators may have sent a commit marker. Partitions
 * share a fixed number of bits, so one that has had none can be taken for one that has.
 */
public final class CommittedPartitions {
  private static final int BITS = 1 << 14;

  private final BitSet bits = new BitSet();

  /** Adds up {@link #keeperOf} the coordinators that have a saved record of these. */
  private long keepers;

  /** A recovery may take a coordinator's record back, so it makes another keeper. */
  static long keeperOf(long coordinatorId, long recoveryVersion) {
    return Hash.of(Hash.of(1, coordinatorId), recoveryVersion);
  }

  public void addKeeper(long coordinatorId, long recoveryVersion) {
    keepers += keeperOf(coordinatorId, recoveryVersion);
  }

  long keepers() {
    return keepers;
  }

  /** Returns whether that is news. */
  public boolean add(long partitionId) {
    boolean isNew = !mayHave(partitionId);
    bits.set(Math.floorMod(partitionId, BITS));
    return isNew;
  }

  public void addAll(CommittedPartitions more) {
    bits.or(more.bits);
    keepers += more.keepers;
  }

  boolean mayHave(long partitionId) {
    return bits.get(Math.floorMod(partitionId, BITS));
  }

  public Encoder write(Encoder out) {
    return out.bytes(ByteBuffer.wrap(bits.toByteArray())).bits(keepers).end();
  }

  public static CommittedPartitions read(Decoder in) {
    var read = new CommittedPartitions();
    read.bits.or(BitSet.valueOf(in.bytes()));
    read.keepers = in.bits();
    return in.end(read);
  }
}
