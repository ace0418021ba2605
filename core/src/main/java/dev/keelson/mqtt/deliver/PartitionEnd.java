package dev.keelson.mqtt.deliver;

import dev.keelson.partition.Extent;
import dev.keelson.partition.milestone.Milestones;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where a partition ends, as its leader confirms after it was asked, and its milestones up to there
 * at least. That is the end of what is stored, since a message behind an open transaction may have
 * been acknowledged.
 */
record PartitionEnd(long offset, Milestones milestones) {
  /** No node will place a message beyond this offset by a former number of partitions. */
  static void findOffset(Sources sources, long partitionId, Consumer<Optional<Long>> answer) {
    sources
        .barrier()
        .close(
            partitionId,
            isClosed -> {
              if (isClosed) {
                readOffset(sources, partitionId, answer);
              } else {
                answer.accept(Optional.empty());
              }
            });
  }

  private static void readOffset(
      Sources sources, long partitionId, Consumer<Optional<Long>> answer) {
    sources
        .partitions()
        .findExtentEvenIfHidden(
            partitionId,
            extent -> answer.accept(Optional.ofNullable(extent).map(Extent::endOffset)));
  }

  static void find(Sources sources, long partitionId, Consumer<Optional<PartitionEnd>> answer) {
    findOffset(
        sources,
        partitionId,
        end -> {
          if (end.isEmpty()) {
            answer.accept(Optional.empty());
          } else {
            sources
                .partitions()
                .findMilestones(
                    partitionId,
                    found ->
                        answer.accept(
                            Optional.ofNullable(found)
                                .map(all -> new PartitionEnd(end.get(), all))));
          }
        });
  }
}
