package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.schema.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature level as an operator sees it: the body of {@code GET /v1/features}.
 *
 * @param availableLevel the highest level that every node supported when it last registered
 * @param risingTo the level of a raise that is under way, or null
 * @param waitingFor the nodes that have yet to mark their data folders for that raise
 * @param features those that the answering node knows
 */
public record FeatureStatus(
    int level,
    int availableLevel,
    @Nullable Integer risingTo,
    List<Integer> waitingFor,
    List<Entry> features) {

  public record Entry(String name, String description, int level, boolean on) {}

  public static FeatureStatus of(Metadata metadata) {
    FeatureLevel level = metadata.featureLevel();
    return new FeatureStatus(
        level.current(),
        metadata.nodes().stream()
            .mapToInt(node -> node.release().featureLevels().max())
            .min()
            .orElse(level.current()),
        level.isRising() ? level.target() : null,
        metadata.unpreparedNodes(),
        Arrays.stream(Feature.values()).map(feature -> entryOf(feature, metadata)).toList());
  }

  private static Entry entryOf(Feature feature, Metadata metadata) {
    String name = feature.name().toLowerCase(Locale.ROOT);
    return new Entry(name, feature.description(), feature.level(), metadata.isOn(feature));
  }
}
