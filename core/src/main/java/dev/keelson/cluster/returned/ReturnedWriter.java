package dev.keelson.cluster.returned;

import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The only writer of the returned streams' partitions that this node leads. It saves each batch
 * once, however many nodes send it and however often.
 */
final class ReturnedWriter {
  /** The answer to a parcel whose batches are all committed. Any other says what has failed. */
  static final String SAVED = "";

  private static final int MAX_PARCELS_AT_ONCE = 2;

  private final Attempt.Factory attempts;
  private final Set<Long> busyPartitions = new HashSet<>();

  ReturnedWriter(Attempt.Factory attempts) {
    this.attempts = attempts;
  }

  void receive(Parcel parcel, Consumer<String> answer) {
    Attempt check = attempts.begin(answer);
    Metadata metadata = check.cluster().metadata();
    Topic returned = metadata.topic(parcel.returned());
    Topic origin = returned == null ? null : ReturnedStreams.originOf(returned, metadata);
    LeaderHandle leader =
        returned == null
            ? null
            : check.partitions().leadership(returned.partitionId(parcel.partition()));
    if (origin == null || leader == null) {
      check.fail("The returned stream has no leader.");
    } else if (busyPartitions.size() == MAX_PARCELS_AT_ONCE
        || !busyPartitions.add(leader.partitionId())) {
      check.fail("Other nodes are returning theirs.");
    } else {
      Consumer<String> end =
          outcome -> {
            busyPartitions.remove(leader.partitionId());
            answer.accept(outcome);
          };
      var ledger =
          new Ledger(metadata, origin.partitionId(parcel.partition()), leader.partitionId());
      write(attempts.begin(end), leader, ledger, parcel, () -> end.accept(SAVED));
    }
  }

  private static void write(
      Attempt attempt, LeaderHandle leader, Ledger ledger, Parcel parcel, Runnable done) {
    if (ledger.hasAppendBegun()) {
      // A node of the release that began the append may yet finish it, and then delete the stream.
      attempt.fail("They wait until you delete the returned stream, whose append is unfinished.");
      return;
    }
    Runnable saveWhatIsNew =
        () -> {
          var batches = new ArrayList<ByteBuffer>();
          for (Parcel.Item item : parcel.items()) {
            ByteBuffer batch = toSave(item, attempt.cluster().metadata(), ledger);
            if (ledger.add(item.span(), batch, leader.epoch())) {
              batches.add(batch);
            }
          }
          attempt.append(leader, batches, () -> attempt.submit(ledger.nextRevision(), done));
        };
    attempt.flush(leader, () -> ledger.catchUp(attempt, saveWhatIsNew));
  }

  /**
   * What a returned stream has lost itself keeps its first place. A writer that failed as the level
   * rose may have saved the batch in either form.
   */
  private static ByteBuffer toSave(Parcel.Item item, Metadata metadata, Ledger ledger) {
    Topic source = metadata.topicOf(item.span().partitionId());
    if (source == null
        || source.settings().returnedFrom() != null
        || ledger.hasUnclaimed(item.batch())) {
      return item.batch();
    }
    ByteBuffer stamped = item.firstPlace().stamp(item.batch());
    return metadata.isOn(Feature.FIRST_PLACES) || ledger.hasUnclaimed(stamped)
        ? stamped
        : item.batch();
  }
}
