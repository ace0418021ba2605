package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.placement.NameEnds;
import dev.keelson.partition.Assignment.Resumption;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import java.nio.ByteBuffer;
import java.util.function.LongToIntFunction;

/**
 * What is remembered of the deleted streams whose names have one hash. Many clients know a stream
 * only by its name, and must not take their place in a deleted one for a place in its namesake.
 *
 * @param nextEpoch above every leader epoch that those streams are known to have had
 */
record UsedName(int nextEpoch) {

  /** For leaders of which the controller has not heard. */
  private static final int EPOCH_MARGIN = 100;

  /** Epochs have 31 bits, so after ten million deletions of one name they begin again. */
  private static final int MAX_EPOCH = 1 << 30;

  /** What goes with a stream's deletion. */
  static Change after(Topic deleted, LongToIntFunction announcedEpoch, MetadataDelta delta) {
    int highest = firstEpochFor(deleted.name(), delta);
    for (long partitionId : deleted.partitionIds()) {
      highest =
          Math.max(
              highest,
              Math.max(
                  announcedEpoch.applyAsInt(partitionId), recoveryEpochOf(partitionId, delta)));
    }
    return ValueFamily.USED_NAMES.put(
        Metadata.usedNameHash(deleted.name()),
        new UsedName((highest + EPOCH_MARGIN) % MAX_EPOCH).encode());
  }

  /** Where a new partition of this stream begins. */
  static RecoveryPoint beginningOf(Topic topic, MetadataDelta delta) {
    int epoch = topic.settings().internal() ? 0 : firstEpochFor(topic.name(), delta);
    // Keelson counts on its own topics' beginning at 0.
    long end = topic.settings().internal() ? 0 : new NameEnds(delta).endOf(Hash.of(topic.name()));
    // A reader of the whole of the former stream is thus told from one at the new stream's start.
    long offset = end == 0 ? 0 : end + 1;
    return epoch == 0 ? RecoveryPoint.NONE : RecoveryPoint.beginningAt(epoch, offset);
  }

  /**
   * A hidden stream under a name again. It goes on beyond any other stream that has had the name.
   */
  static Topic restored(Topic hidden, String name, MetadataDelta delta) {
    Topic topic = hidden.withDeletion(null).withName(name);
    boolean isStillItsOwn =
        name.equals(hidden.name())
            && firstEpochFor(name, delta) == requireNonNull(hidden.deletion()).nextEpoch();
    if (isStillItsOwn) {
      return topic;
    }
    delta.add(ValueFamily.LAST_RENAMING.put(ValueFamily.ONLY, delta.version()));
    RecoveryPoint beginning = beginningOf(topic, delta);
    // The jump has an epoch to itself, which tells later where it began.
    int epoch = Math.max(beginning.epoch(), requireNonNull(hidden.deletion()).nextEpoch());
    return beginning.epoch() == 0
        ? topic
        : topic.resumingAt(new Resumption(epoch, beginning.resumeOffset()));
  }

  static int firstEpochFor(String name, MetadataDelta delta) {
    return NameEnds.epochIn(ValueFamily.USED_NAMES.get(delta, Metadata.usedNameHash(name)))
        + NameEnds.lostEpochs(delta, delta.placement(ReplicaManager.CONTROLLER_PARTITION));
  }

  private static int recoveryEpochOf(long partitionId, MetadataDelta delta) {
    Placement placement = delta.placement(partitionId);
    return placement == null ? 0 : placement.recovery().epoch();
  }

  ByteBuffer encode() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(0, nextEpoch);
  }
}
