package dev.keelson.http.groups;

import dev.keelson.http.network.Problem;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a reset.
 *
 * @param stream null for every partition in which the group has committed
 * @param partitions null for all of the stream's
 */
record ResetRequest(
    @Nullable String to,
    @Nullable Long offset,
    @Nullable Long timeMillis,
    @Nullable String stream,
    @Nullable List<@Nullable Integer> partitions,
    boolean dryRun) {

  ResetRequest checked() {
    if (Stream.of(to, offset, timeMillis).filter(Objects::nonNull).count() != 1) {
      throw Problem.badRequest("Give exactly one of the fields to, offset and timeMillis.");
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

  /** For a request that names no time. As in Kafka, an offset out of range becomes the nearest. */
  long offsetWithin(long startOffset, long endOffset) {
    if (offset != null) {
      return Math.clamp(offset, startOffset, endOffset);
    }
    return "earliest".equals(to) ? startOffset : endOffset;
  }
}
