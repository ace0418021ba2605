package dev.keelson.mqtt.state;

import dev.keelson.mqtt.position.Since;
import dev.keelson.partition.Partitions;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds where a subscription begins in an older partition in which it has no offset: at the first
 * message that was stored {@link Since since}. Producers choose timestamps, so those only move the
 * start back from where the partition is known to have been opened. Any loop may call.
 */
public record StartSearch(Partitions partitions, SettledMetadata metadata) {
  /** For a subscription that is being made. */
  public Since now() {
    SettledMetadata.Mark mark = metadata.mark();
    return new Since(mark.nextPartitionId(), partitions.clock().earliestMillis(), mark.version());
  }

  /** The answer is empty if the partition cannot give one now. */
  public void find(long partitionId, Since since, Consumer<Optional<Long>> answer) {
    partitions.findByTime(
        partitionId,
        since.millis(),
        byTime -> {
          if (byTime.isEmpty()) {
            answer.accept(Optional.empty());
            return;
          }
          long guess =
              Math.min(byTime.getAsLong(), metadata.offsetOfRestore(partitionId, since.version()));
          partitions.findMilestones(
              partitionId,
              found ->
                  answer.accept(
                      Optional.ofNullable(found)
                          .map(all -> all.offsetAfter(since.version(), guess))));
        });
  }
}
