package dev.keelson.transaction;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.archive.CommittedPartitions;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Feature;
import dev.keelson.transaction.TransactionalId.Decision;
import java.nio.ByteBuffer;

/**
 * One coordinator's record of the partitions in which it has committed. A backup's cut can do
 * without a partition that has no leader only if it is in no such record. Once the log has the
 * record, every leader keeps it, whether or not it has heard of the feature level.
 */
final class CommitRecord {
  /** This is not UTF-8, and so is no transactional ID. */
  private static final byte[] KEY = {-1};

  private final CoordinatorRuntime runtime;
  private CommittedPartitions partitions = new CommittedPartitions();
  private boolean isKept;
  private boolean isSaved;

  CommitRecord(CoordinatorRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns false if the record is of another kind. */
  boolean replay(RecordReader.Fields record) {
    if (!ByteBuffer.wrap(KEY).equals(record.key())) {
      return false;
    }
    partitions = CommittedPartitions.read(new Decoder(requireNonNull(record.value())));
    isKept = true;
    isSaved = true;
    return true;
  }

  /** The decision's markers must wait until the log is saved. */
  void note(Decision decision) {
    boolean hasGrown = false;
    if (decision.commits()) {
      for (long partitionId : decision.participants().partitions()) {
        hasGrown |= partitions.add(partitionId);
      }
    }
    if (hasGrown && isKept) {
      save();
    }
  }

  /** The first cut that asks begins the record, so a cluster with no archive keeps none. */
  CommittedPartitions forCut() {
    if (!isKept && runtime.cluster.metadata().isOn(Feature.PARTIAL_CUTS)) {
      isKept = true;
      save();
      runtime.log.whenSaved(() -> isSaved = true);
    }
    var copy = new CommittedPartitions();
    if (isSaved) {
      copy.addAll(partitions);
      copy.addKeeper(runtime.leadership.partitionId(), runtime.recovery.version());
    }
    return copy;
  }

  private void save() {
    runtime.log.add(KEY, partitions.write(new Encoder()).toArray());
  }
}
