package dev.keelson.mqtt.state;

import dev.keelson.mqtt.position.Since;
import dev.keelson.partition.Partitions;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Finds where a subscription begins in an older partition in which it has no offset: at the
 * partition's first opening {@link Since since}. Producers choose timestamps, so those decide only
 * if there is none, as below level 7, or if the subscription has lost its place in a deleted
 * stream. Any loop may call.
 */
public record StartSearch(Partitions partitions, SettledMetadata metadata) {
  /** For a subscription that is being made. */
  public Since now() {
    SettledMetadata.Mark mark = metadata.mark();
    return new Since(mark.nextPartitionId(), partitions.clock().earliestMillis(), mark.version());
  }

  /**
   * Finds the first opening after a version, once the metadata has one. A partition that is newer
   * than the last has all its messages after it. The answer is as for {@link #find}.
   */
  public void findOpening(long partitionId, long version, Consumer<Optional<Long>> answer) {
    if (!metadata.isOpenedAfter(partitionId, version)) {
      answer.accept(Optional.of(0L));
      return;
    }
    partitions.findMilestones(
        partitionId,
        found ->
            answer.accept(
                Optional.ofNullable(found)
                    .flatMap(each -> each.openingAfter(version).stream().boxed().findFirst())));
  }

  /** The answer is empty if the partition cannot give one now. */
  public void find(long partitionId, Since since, Consumer<Optional<Long>> answer) {
    partitions.findMilestones(
        partitionId,
        found -> {
          if (found == null) {
            answer.accept(Optional.empty());
            return;
          }
          OptionalLong opening = found.openingAfter(since.version());
          if (opening.isEmpty() && metadata.isOpenedAfter(partitionId, since.version())) {
            answer.accept(Optional.empty()); // The leader has yet to hear of it.
            return;
          }
          long latest =
              Math.min(
                  opening.orElse(Long.MAX_VALUE),
                  metadata.offsetOfRestore(partitionId, since.version()));
          Consumer<OptionalLong> take =
              start ->
                  answer.accept(start.stream().mapToObj(at -> Math.min(at, latest)).findFirst());
          if (opening.isPresent() && !found.isDeletedFirstAfter(since.version())) {
            take.accept(opening);
          } else {
            partitions.findByTime(partitionId, since.millis(), take);
          }
        });
  }
}
