package dev.keelson.mqtt.position;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member of a shared subscription says of its partitions.
 *
 * @param isJoining whether its subscription is new, so that it proposes the partitions' ends
 * @param horizon null unless the positions leave out nothing that it could read there
 * @param searched the partitions for which its proposal has heeded the keeper's horizon. It is null
 *     from a node of 0.4.0, which cannot.
 */
public record ShareProgress(
    List<SharePosition> positions,
    boolean isJoining,
    @Nullable ShareHorizon horizon,
    @Nullable List<Long> searched) {
  public static final ShareProgress NONE = new ShareProgress(List.of(), false, null, List.of());

  public Encoder writeFields(Encoder out) {
    return SharePosition.write(positions, out)
        .ignorable(1, isJoining, true, out::flag)
        .ignorable(2, horizon, null, each -> each.write(out))
        .ignorable(3, searched, null, all -> out.list(all, each -> out.number(each.longValue())));
  }

  public static ShareProgress readFields(Decoder in) {
    return new ShareProgress(
        SharePosition.read(in),
        in.tagged(1, in::flag, true),
        in.tagged(2, () -> ShareHorizon.read(in)),
        in.tagged(3, () -> in.list(in::number)));
  }
}
