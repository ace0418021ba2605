package dev.keelson.mqtt;

import dev.keelson.access.Accounts;
import dev.keelson.access.Rights;
import dev.keelson.cluster.Cluster;
import dev.keelson.mqtt.deliver.Coverage;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.state.NarrowedSessions;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.schema.Encoder;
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
    return narrowed != null
        ? List.copyOf(narrowed.keySet())
        : saved.interests().stream()
            .filter(each -> !coverageOf(user).mayReadEach(each.filter()))
            .map(Interest::text)
            .toList();
  }

  /** The new field is the record's last, so it takes the place of the byte that ends the record. */
  @Override
  public @Nullable ByteBuffer narrow(String user, ByteBuffer contents) {
    SavedSubscriptions saved = SavedSubscriptions.in(contents);
    if (saved.coverage() != null) {
      return null;
    }
    Coverage coverage = coverageOf(user);
    coverage.resumeUnjudged(saved.interests());
    coverage.apply(coverage.growthOf(saved.interests(), (_, _) -> false), true);
    var out = new Encoder().rest(contents.slice(contents.position(), contents.remaining() - 1));
    return out.ignorable(SavedSubscriptions.COVERAGE_TAG, coverage, null, each -> each.write(out))
        .end()
        .written();
  }

  private Coverage coverageOf(String user) {
    return new Coverage(
        cluster, topics, accounts == null ? Rights.ALL : accounts.streamRightsOf(user));
  }
}
