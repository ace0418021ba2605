package dev.keelson.mqtt.position;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;

/**
 * What a member of a shared subscription says of its partitions.
 *
 * @param isJoining whether its subscription is new, so that it proposes the partitions' ends
 */
public record ShareProgress(List<SharePosition> positions, boolean isJoining) {
  public static final ShareProgress NONE = new ShareProgress(List.of(), false);

  public Encoder writeFields(Encoder out) {
    return SharePosition.write(positions, out).ignorable(1, isJoining, true, out::flag);
  }

  public static ShareProgress readFields(Decoder in) {
    return new ShareProgress(SharePosition.read(in), in.tagged(1, in::flag, true));
  }
}
