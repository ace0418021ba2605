package dev.keelson.mqtt;

import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static dev.keelson.cluster.metadata.ValueFamily.TOPIC_RULES;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.schema.Feature;

/**
 * Tells the controller if this node was started with new topic rules, which makes a {@link
 * LastOpening}. It does so once, or nodes with different rules would undo each other for ever.
 */
final class RulesAnnouncement {
  private static final long RETRY_NANOS = Nanos.millis(250);

  private final Loop loop;
  private final Cluster cluster;
  private final long digest;

  RulesAnnouncement(Loop loop, Cluster cluster, TopicMap topics) {
    this.loop = loop;
    this.cluster = cluster;
    digest = topics.digest();
  }

  void start() {
    loop.schedule(RETRY_NANOS, this::announceIfNew);
  }

  private void announceIfNew() {
    Metadata metadata = cluster.metadata();
    if (!metadata.isOn(Feature.OPENINGS)) {
      start();
    } else if (digest
        != requireNonNullElse(TOPIC_RULES.get(metadata, ONLY), TopicMap.DEFAULT.digest())) {
      var put = new Command.PutValue(TOPIC_RULES.key(ONLY), TOPIC_RULES.encode(digest), false);
      cluster.submit(Actor.KEELSON, put, this::retryUnlessDecided);
    }
  }

  private void retryUnlessDecided(CommandResult result) {
    if (!(result instanceof CommandResult.Decided)) {
      start();
    }
  }
}
