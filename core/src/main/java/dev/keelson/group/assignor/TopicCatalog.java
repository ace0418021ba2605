package dev.keelson.group.assignor;

import dev.keelson.cluster.metadata.Topic;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The topics at one version of the metadata. The loop only copies them; a job indexes them. */
final class TopicCatalog {
  private final long version;
  private final List<Topic> topics;
  private @Nullable Map<String, Topic> byName;

  TopicCatalog(long version, List<Topic> topics) {
    this.version = version;
    this.topics = topics;
  }

  long version() {
    return version;
  }

  Collection<Topic> all() {
    return topics;
  }

  synchronized @Nullable Topic named(String name) {
    if (byName == null) {
      byName = new TreeMap<>();
      for (Topic topic : topics) {
        byName.put(topic.name(), topic);
      }
    }
    return byName.get(name);
  }
}
