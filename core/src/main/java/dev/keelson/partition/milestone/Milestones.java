package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The offsets from which a partition's leaders knew each {@link Milestone}, the oldest first.
 * Timestamps cannot tell that, since producers choose them.
 */
public record Milestones(List<Growth> growths) {
  public static final Milestones NONE = new Milestones(List.of());

  public record Growth(long offset, int partitions) {}

  public boolean lack(Milestone milestone) {
    return milestone.partitions() > (growths.isEmpty() ? 0 : growths.getLast().partitions);
  }

  public Milestones with(Milestone milestone, long offset) {
    var added = new Growth(offset, milestone.partitions());
    return lack(milestone)
        ? new Milestones(Stream.concat(growths.stream(), Stream.of(added)).toList())
        : this;
  }

  /** For a log that a recovery or a restore has cut back to this end. */
  public Milestones cutAt(long endOffset) {
    return new Milestones(
        growths.stream()
            .map(each -> new Growth(Math.min(each.offset, endOffset), each.partitions))
            .toList());
  }

  /** The stream had at least so many partitions when this offset was stored. It may be 0. */
  public int partitionsAt(long offset) {
    int partitions = 0;
    for (Growth each : growths) {
      partitions = each.offset <= offset ? each.partitions : partitions;
    }
    return partitions;
  }

  /** It begins with an empty list, in which release 0.5.0 has the changes of access rules. */
  public Encoder write(Encoder out) {
    return out.number(0)
        .list(growths, each -> out.number(each.offset).number(each.partitions))
        .end();
  }

  public static Milestones read(Decoder in) {
    var _ = in.list(() -> List.of(in.number(), in.number(), in.number()));
    return in.end(new Milestones(in.list(() -> new Growth(in.number(), in.integer()))));
  }
}
