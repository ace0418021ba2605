package dev.keelson.mqtt.deliver;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.milestone.Milestones;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where a partition ends, as its leader confirms after it was asked, and its milestones up to there
 * at least. That is the end of what is stored, since a message behind an open transaction may have
 * been acknowledged.
 */
record PartitionEnd(long offset, Milestones milestones) {
  static void findOffset(Sources sources, long partitionId, Consumer<Optional<Long>> answer) {
    sources
        .partitions()
        .readEvenIfHidden(
            partitionId,
            Long.MAX_VALUE,
            1,
            0,
            Isolation.STORED,
            result ->
                answer.accept(
                    result instanceof ReadResult.OutOfRange beyond
                        ? Optional.of(beyond.endOffset())
                        : Optional.empty()));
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
