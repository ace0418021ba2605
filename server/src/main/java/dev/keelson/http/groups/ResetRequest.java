package dev.keelson.http.groups;

import dev.keelson.http.network.Problem;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a reset.
 *
 * @param stream null for every partition in which the group has committed
 * @param partitions null for all of the stream's
 * @param offsets by stream and partition, as a dry run has found them
 */
record ResetRequest(
    @Nullable String to,
    @Nullable Long offset,
    @Nullable Long timeMillis,
    @Nullable String stream,
    @Nullable List<@Nullable Integer> partitions,
    @Nullable SortedMap<String, @Nullable Map<Integer, @Nullable Long>> offsets,
    boolean dryRun) {

  ResetRequest checked() {
    if (Stream.of(to, offset, timeMillis, offsets).filter(Objects::nonNull).count() != 1) {
      throw Problem.badRequest(
          "Give exactly one of the fields to, offset, timeMillis and offsets.");
    }
    if (offsets != null
        && (stream != null
            || offsets.isEmpty()
            || !offsets.values().stream().allMatch(ResetRequest::areOffsets))) {
      throw Problem.badRequest(
          "offsets names the streams and partitions itself, as in {\"scans\":{\"0\":40}}.");
    }
    if (to != null && !to.equals("earliest") && !to.equals("latest")) {
      throw Problem.badRequest("to is '" + to + "'. Give earliest or latest.");
    }
    if ((offset != null && offset < 0) || (timeMillis != null && timeMillis < 0)) {
      throw Problem.badRequest("Neither an offset nor a time can be negative.");
    }
    if (partitions != null && (stream == null || partitions.isEmpty())) {
      throw Problem.badRequest("partitions must list some partitions of the given stream.");
    }
    return this;
  }

  private static boolean areOffsets(@Nullable Map<Integer, @Nullable Long> byPartition) {
    return byPartition != null
        && !byPartition.isEmpty()
        && byPartition.values().stream().allMatch(each -> each != null && each >= 0);
  }

  /** The partitions that {@link #offsets} names in a stream, with their offsets. */
  Map<Integer, @Nullable Long> offsetsIn(String name) {
    return Objects.requireNonNull(Objects.requireNonNull(offsets).get(name));
  }

  /** What this request asks of one of its partitions. */
  ResetRequest of(String name, int partition) {
    return offsets == null
        ? this
        : new ResetRequest(null, offsetsIn(name).get(partition), null, name, null, null, dryRun);
  }

  /** For a request that names no time. As in Kafka, an offset out of range becomes the nearest. */
  long offsetWithin(long startOffset, long endOffset) {
    if (offset != null) {
      return Math.clamp(offset, startOffset, endOffset);
    }
    return "earliest".equals(to) ? startOffset : endOffset;
  }
}
