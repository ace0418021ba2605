package dev.keelson.mqtt.topic;

import dev.keelson.cluster.Cluster;
import java.util.List;

/** The {@link RuleHistory} that this node's metadata has. Any loop may ask. */
public final class KnownRules {
  private final Cluster cluster;
  private volatile RuleHistory history;
  private volatile List<TopicMap> ofOtherNodes;
  private long contentVersion;

  public KnownRules(Cluster cluster, TopicMap own) {
    this.cluster = cluster;
    history = RuleHistory.of(cluster.metadata(), own);
    ofOtherNodes = history.inForce().others().toList();
    cluster.onChange(this::update);
  }

  private void update() {
    if (cluster.metadata().contentVersion() == contentVersion) {
      return;
    }
    contentVersion = cluster.metadata().contentVersion();
    RuleHistory found = RuleHistory.of(cluster.metadata(), history.own());
    if (!found.equals(history)) {
      ofOtherNodes = found.inForce().others().toList();
      history = found;
    }
  }

  /** It stays the same object until it changes, so comparing two is quick. */
  public RuleHistory history() {
    return history;
  }

  /** The lists that nodes have now, and that differ from this node's. */
  public List<TopicMap> ofOtherNodes() {
    return ofOtherNodes;
  }
}
