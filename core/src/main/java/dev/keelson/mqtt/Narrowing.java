package dev.keelson.mqtt;

import dev.keelson.access.Accounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.mqtt.deliver.Coverage;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.state.NarrowedSessions;
import dev.keelson.mqtt.topic.TopicMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges saved subscriptions by their users' rules, with no client at hand.
 *
 * @param accounts null if nobody signs in
 */
record Narrowing(Cluster cluster, TopicMap topics, @Nullable Accounts accounts)
    implements NarrowedSessions.Reader {
  @Override
  public List<String> narrowedIn(String user, ByteBuffer contents) {
    if (accounts == null) {
      return List.of();
    }
    SavedSubscriptions saved = SavedSubscriptions.in(contents);
    Map<String, List<String>> narrowed = saved.coverage();
    if (narrowed != null) {
      return List.copyOf(narrowed.keySet());
    }
    var coverage = new Coverage(cluster, topics, accounts.streamRightsOf(user));
    return saved.interests().stream()
        .filter(each -> !coverage.mayReadEach(each.filter()))
        .map(Interest::text)
        .toList();
  }
}
