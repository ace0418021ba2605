package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets from which a partition's leaders knew each {@link Milestone}. Timestamps cannot tell
 * that, since producers choose them. Both lists have the oldest first.
 */
public record Milestones(List<NewRules> rules, List<Growth> growths) {
  public static final Milestones NONE = new Milestones(List.of(), List.of());

  /** Rules may change without end, so beyond this many, neighbours are joined. */
  static final int MAX_NEW_RULES = 8;

  /** The first version holds from the offset on. Where the later ones began is forgotten. */
  public record NewRules(long offset, long firstVersion, long lastVersion) {}

  public record Growth(long offset, int partitions) {}

  public boolean lack(Milestone milestone) {
    return lackRulesOf(milestone) || lackGrowthOf(milestone);
  }

  private boolean lackRulesOf(Milestone milestone) {
    return milestone.rulesVersion() > (rules.isEmpty() ? 0 : rules.getLast().lastVersion);
  }

  private boolean lackGrowthOf(Milestone milestone) {
    return milestone.partitions() > (growths.isEmpty() ? 0 : growths.getLast().partitions);
  }

  public Milestones with(Milestone milestone, long offset) {
    var allRules = new ArrayList<>(rules);
    var allGrowths = new ArrayList<>(growths);
    if (lackRulesOf(milestone)) {
      allRules.add(new NewRules(offset, milestone.rulesVersion(), milestone.rulesVersion()));
    }
    if (allRules.size() > MAX_NEW_RULES) {
      joinNearest(allRules);
    }
    if (lackGrowthOf(milestone)) {
      allGrowths.add(new Growth(offset, milestone.partitions()));
    }
    return new Milestones(List.copyOf(allRules), List.copyOf(allGrowths));
  }

  /** Nearness counts in proportion to age, so that recent changes stay apart. */
  private static void joinNearest(List<NewRules> all) {
    long newest = all.getLast().lastVersion;
    int at =
        IntStream.range(0, all.size() - 1)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    i ->
                        (double) (all.get(i + 1).lastVersion - all.get(i).firstVersion)
                            / (newest - all.get(i).firstVersion)))
            .orElseThrow();
    NewRules first = all.remove(at);
    all.set(at, new NewRules(first.offset, first.firstVersion, all.get(at).lastVersion));
  }

  /** For a log that a recovery or a restore has cut back to this end. */
  public Milestones cutAt(long endOffset) {
    return new Milestones(
        rules.stream()
            .map(
                each ->
                    new NewRules(
                        Math.min(each.offset, endOffset), each.firstVersion, each.lastVersion))
            .toList(),
        growths.stream()
            .map(each -> new Growth(Math.min(each.offset, endOffset), each.partitions))
            .toList());
  }

  /** Null if no rules are newer than this version. */
  public @Nullable NewRules rulesAfter(long version) {
    return rules.stream().filter(each -> each.lastVersion > version).findFirst().orElse(null);
  }

  /** The stream had at least so many partitions when this offset was stored. It may be 0. */
  public int partitionsAt(long offset) {
    int partitions = 0;
    for (Growth each : growths) {
      partitions = each.offset <= offset ? each.partitions : partitions;
    }
    return partitions;
  }

  public Encoder write(Encoder out) {
    return out.list(
            rules,
            each -> out.number(each.offset).number(each.firstVersion).number(each.lastVersion))
        .list(growths, each -> out.number(each.offset).number(each.partitions))
        .end();
  }

  public static Milestones read(Decoder in) {
    return in.end(
        new Milestones(
            in.list(() -> new NewRules(in.number(), in.number(), in.number())),
            in.list(() -> new Growth(in.number(), in.integer()))));
  }
}
