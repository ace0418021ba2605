package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far a restore has got. */
public sealed interface RestoreResult {
  /**
   * It goes on by itself. Ask again.
   *
   * @param obstacle why its last step has failed, and is being repeated
   */
  record Running(String step, @Nullable String obstacle) implements RestoreResult {}

  record Refused(String reason) implements RestoreResult {}

  /** Each partition of a stream that had not been deleted now starts at its offset here. */
  record Untrimmed(List<Long> startOffsets) implements RestoreResult {}

  /**
   * The cluster or the stream is back.
   *
   * @param backup null unless a whole cluster was restored
   * @param ends empty for a hidden stream, which lacks nothing
   */
  record Done(boolean isNew, @Nullable RestoredFrom backup, List<End> ends)
      implements RestoreResult {}

  /**
   * A partition has its messages below {@code endOffset}, and new ones from {@code resumeOffset}.
   */
  record End(String stream, int partition, long endOffset, long resumeOffset) {
    /** None for a topic that was not restored. */
    static Stream<End> of(Topic topic, Metadata metadata) {
      return IntStream.range(0, topic.partitions())
          .boxed()
          .flatMap(
              partition ->
                  requireNonNull(metadata.placement(topic.partitionId(partition)))
                      .recovery()
                      .cuts()
                      .reversed()
                      .stream()
                      .limit(1)
                      .map(
                          cut ->
                              new End(
                                  topic.name(), partition, cut.savedOffset(), cut.resumeOffset())));
    }
  }
}
