package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The offsets from which a partition's leaders knew each {@link Milestone}, the oldest first.
 * Timestamps cannot tell that, since producers choose them.
 */
public record Milestones(List<Opening> openings, List<Growth> growths) {
  public static final Milestones NONE = new Milestones(List.of(), List.of());

  private static final int MAX_OPENINGS = 1_024;

  /** All from this offset on was stored after this version of the metadata. */
  public record Opening(long offset, long version) {}

  public record Growth(long offset, int partitions) {}

  public boolean lack(Milestone milestone) {
    return lackOpeningOf(milestone) || lackGrowthOf(milestone);
  }

  private boolean lackOpeningOf(Milestone milestone) {
    return milestone.version() > (openings.isEmpty() ? 0 : openings.getLast().version);
  }

  private boolean lackGrowthOf(Milestone milestone) {
    return milestone.partitions() > (growths.isEmpty() ? 0 : growths.getLast().partitions);
  }

  public Milestones with(Milestone milestone, long offset) {
    var allOpenings = new ArrayList<>(openings);
    var allGrowths = new ArrayList<>(growths);
    if (lackOpeningOf(milestone)) {
      allOpenings.add(new Opening(offset, milestone.version()));
    }
    if (allOpenings.size() > MAX_OPENINGS) {
      allOpenings.removeFirst();
    }
    if (lackGrowthOf(milestone)) {
      allGrowths.add(new Growth(offset, milestone.partitions()));
    }
    return new Milestones(List.copyOf(allOpenings), List.copyOf(allGrowths));
  }

  /** For a log that a recovery or a restore has cut back to this end. */
  public Milestones cutAt(long endOffset) {
    return new Milestones(
        openings.stream()
            .map(each -> new Opening(Math.min(each.offset, endOffset), each.version))
            .toList(),
        growths.stream()
            .map(each -> new Growth(Math.min(each.offset, endOffset), each.partitions))
            .toList());
  }

  /** The offset of the first opening after this version of the metadata. */
  public OptionalLong openingAfter(long version) {
    return openings.stream()
        .filter(each -> each.version > version)
        .mapToLong(Opening::offset)
        .findFirst();
  }

  /**
   * Whether the first opening after this version stands for a deletion. Only a restore notes two at
   * one offset: the deletion's version, and its own.
   */
  public boolean isDeletedFirstAfter(long version) {
    List<Opening> next = openings.stream().filter(each -> each.version > version).limit(2).toList();
    return next.size() == 2 && next.getFirst().offset == next.getLast().offset;
  }

  /** The stream had at least so many partitions when this offset was stored. It may be 0. */
  public int partitionsAt(long offset) {
    int partitions = 0;
    for (Growth each : growths) {
      partitions = each.offset <= offset ? each.partitions : partitions;
    }
    return partitions;
  }

  /** An opening's third number is the last of several versions that release 0.5.0 has joined. */
  public Encoder write(Encoder out) {
    return out.list(
            openings, each -> out.number(each.offset).number(each.version).number(each.version))
        .list(growths, each -> out.number(each.offset).number(each.partitions))
        .end();
  }

  public static Milestones read(Decoder in) {
    return in.end(
        new Milestones(
            in.list(() -> readOpening(in)), in.list(() -> new Growth(in.number(), in.integer()))));
  }

  private static Opening readOpening(Decoder in) {
    var opening = new Opening(in.number(), in.number());
    in.number();
    return opening;
  }
}
