package dev.keelson.mqtt.position;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;

/**
 * How far a shared subscription has got in a partition.
 *
 * @param offset all that matches before it has been acknowledged
 * @param isProgress whether the member who reports it got there by reading. If not, the offset only
 *     proposes where to begin.
 * @param isInUse whether the member who reports it reads there, or awaits acknowledgments
 */
public record SharePosition(long partitionId, long offset, boolean isProgress, boolean isInUse) {
  public static Encoder write(List<SharePosition> all, Encoder out) {
    return out.list(
        all,
        each ->
            out.number(each.partitionId)
                .number(each.offset)
                .flag(each.isProgress)
                .flag(each.isInUse));
  }

  public static List<SharePosition> read(Decoder in) {
    return in.list(() -> new SharePosition(in.number(), in.number(), in.flag(), in.flag()));
  }
}
