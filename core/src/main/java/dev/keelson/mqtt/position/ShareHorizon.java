package dev.keelson.mqtt.position;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * The last metadata in which a shared subscription had an offset for every partition that it could
 * read. It begins in any other partition as a session would that left then, whichever member finds
 * it.
 *
 * @param nextPartitionId partitions from this id on are read from their start
 */
public record ShareHorizon(long nextPartitionId, Denial denial) {
  /**
   * Each part holds by itself, so the later one counts. A time from clocks that were ahead does not
   * last.
   */
  public ShareHorizon advancedTo(ShareHorizon other, long nowMillis) {
    return new ShareHorizon(
        Math.max(nextPartitionId, other.nextPartitionId),
        new Denial(
            Math.min(nowMillis, Math.max(denial.untilMillis(), other.denial.untilMillis())),
            Math.max(denial.untilVersion(), other.denial.untilVersion())));
  }

  public Encoder write(Encoder out) {
    return out.number(nextPartitionId).number(denial.untilMillis()).number(denial.untilVersion());
  }

  public static ShareHorizon read(Decoder in) {
    return new ShareHorizon(in.number(), new Denial(in.number(), in.number()));
  }
}
