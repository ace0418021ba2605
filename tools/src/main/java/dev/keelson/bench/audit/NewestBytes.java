package dev.keelson.bench.audit;

import dev.keelson.bench.job.Target;
import java.util.ArrayDeque;

/**
 * Knows from which offset on a stream holds less than its limit in bytes, so that retention may not
 * have taken those messages for their size. It errs toward a later offset. Any thread may call it.
 */
final class NewestBytes {
  private static final int SAMPLES = 32;

  /** Well over what a message that is sent alone adds to its bytes in a log. */
  private static final int OVERHEAD_BYTES = 256;

  /** No message from {@code offset} on is among the first {@code bytesBefore} that were sent. */
  private record Sample(long offset, long bytesBefore) {}

  private final long keptBytes;
  private final long maxInFlightBytes;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long sentBytes;
  private long sampledAtBytes;
  private long ackedEndOffset;

  NewestBytes(Target target, int maxMessageBytes) {
    keptBytes = target.keptBytes();
    maxInFlightBytes =
        (long) target.producers() * AckedOffsets.MAX_IN_FLIGHT * (maxMessageBytes + OVERHEAD_BYTES);
    ackedEndOffset = target.startOffset();
    if (keptBytes > 0) {
      samples.add(new Sample(target.startOffset(), 0));
    }
  }

  synchronized void sent(int messageBytes) {
    sentBytes += messageBytes + OVERHEAD_BYTES;
    while (!samples.isEmpty() && sentBytes - samples.getFirst().bytesBefore >= keptBytes) {
      samples.removeFirst();
    }
  }

  synchronized void acknowledged(long offset) {
    // A message that is acknowledged with no offset is somewhere beyond those that are known.
    ackedEndOffset =
        offset == AckedOffsets.OFFSET_UNKNOWN
            ? ackedEndOffset + 1
            : Math.max(ackedEndOffset, offset + 1);
    if (sentBytes - sampledAtBytes > keptBytes / SAMPLES && maxInFlightBytes < keptBytes) {
      sampledAtBytes = sentBytes;
      samples.add(new Sample(ackedEndOffset, Math.max(0, sentBytes - maxInFlightBytes)));
    }
  }

  /** {@code Long.MAX_VALUE} if none is known. */
  synchronized long firstKeptOffset() {
    return samples.isEmpty() ? Long.MAX_VALUE : samples.getFirst().offset;
  }
}
