package dev.keelson.chaos;

import dev.keelson.chaos.ChaosCluster.Reply;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps raising a stream's retention through any node, and reads it back through another. It soon
 * gives up on a node that does not answer, so a pause leaves requests behind that must never be
 * carried out after later ones.
 */
final class SettingsOperator extends ChaosClient {
  private static final String PATH = "/v1/streams/" + MessagesWorkload.TOPIC;

  private long askedMillis = Duration.ofDays(30).toMillis();
  private long confirmedMillis;
  private long confirmedNanos;

  SettingsOperator(ChaosCluster cluster, ClientHistory history) {
    super("operator", cluster, history);
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    long beganNanos = history.nanos();
    askedMillis++;
    Reply changed = send("PATCH", "{\"retentionMillis\":" + askedMillis + "}");
    if (changed.status() == 204) {
      confirmedMillis = askedMillis;
      confirmedNanos = beganNanos;
      history.progressed(name, beganNanos);
    }
    rest(200);
    Reply read = send("GET", "");
    boolean isCertain = read.status() == 200 && !read.body().path("mayBeStale").asBoolean();
    long millis = read.body().findPath("retentionMillis").asLong();
    if (read.status() == 404
        || (isCertain
            && millis < confirmedMillis
            && !history.excusesByLossSince(confirmedNanos, "a setting went back with a loss"))) {
      history.breach(
          Promise.METADATA_STAYS, "a retention of " + confirmedMillis + " was followed by " + read);
    }
  }

  private Reply send(String method, String body) {
    Duration patience =
        ThreadLocalRandom.current().nextBoolean() ? Duration.ofMillis(200) : TIMEOUT;
    return cluster.send(
        HttpRequest.newBuilder(cluster.anyMember().httpUri(PATH))
            .method(method, BodyPublishers.ofString(body))
            .timeout(patience)
            .build());
  }

  @Override
  protected void finish() {}
}
