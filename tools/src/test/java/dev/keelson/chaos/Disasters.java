package dev.keelson.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.local.LocalNode;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** An operator who follows docs/recovery.md and docs/backup.md, while the clients go on. */
record Disasters(ChaosCluster cluster, ClientHistory history, Consumer<Loss> workloads) {
  private static final Duration BACKUP_LAG = Duration.ofMinutes(1);

  /** Destroys every node, and restores the cluster from its bucket. */
  Loss restore() {
    // Otherwise nothing would be old enough to be promised.
    long oldEnoughNanos = history.nanos() + BACKUP_LAG.toNanos();
    cluster.await(() -> history.nanos() > oldEnoughNanos ? null : "a minute has yet to pass");
    cluster.awaitWhole();
    history.lossBegins();
    long fromNanos = history.nanos() - BACKUP_LAG.toNanos();
    cluster.members().forEach(cluster::kill);
    cluster.members().forEach(LocalNode::wipe);
    Path bucket = cluster.directory().resolve("archive");
    File[] oldFolders = Objects.requireNonNull(bucket.toFile().listFiles(), "there is no bucket");
    cluster.startAll();
    var report = new AtomicReference<JsonNode>();
    cluster.await(
        () -> {
          Reply reply = ask("PUT", "/v1/cluster?restore=file://" + bucket);
          report.set(reply.body());
          return reply.status() == 200 ? null : "the restore says " + reply;
        });
    var safeBelow = new HashMap<TopicPartition, Long>();
    note(Objects.requireNonNull(report.get()), "endOffset", safeBelow);
    Loss loss = end(Loss.Kind.RESTORE, fromNanos, safeBelow);
    cluster.deleteProbes();
    cluster.awaitWhole();
    List.of(oldFolders).forEach(folder -> FolderDamage.delete(folder.toPath()));
    return loss;
  }

  /**
   * Recovers the partitions that have lost their majority, and then starts the nodes that are down.
   *
   * @param fromNanos since when replicas may have been behind
   * @param disksReturn whether those nodes have kept their data
   */
  Loss recover(LocalNode survivor, long fromNanos, boolean disksReturn) {
    var safeBelow = new HashMap<TopicPartition, Long>();
    // An empty plan may only mean that nobody has noticed yet.
    long soonestNanos = history.nanos() + Duration.ofSeconds(10).toNanos();
    cluster.await(
        () -> {
          String obstacle = recoverMore(survivor, safeBelow);
          boolean isEarly = safeBelow.isEmpty() && history.nanos() < soonestNanos;
          return obstacle == null && isEarly ? "nothing needs a recovery" : obstacle;
        });
    Loss loss = end(Loss.Kind.RECOVERY, fromNanos, safeBelow);
    cluster.startAll();
    var returned = new HashSet<Long>();
    cluster.await(() -> tidyUp(returned));
    if (disksReturn) {
      history.returned.put(loss, returned);
    }
    return loss;
  }

  private @Nullable String recoverMore(LocalNode survivor, Map<TopicPartition, Long> safeBelow) {
    Reply reply = cluster.call(survivor, "GET", "/v1/recovery", "");
    JsonNode plan = reply.body();
    if (reply.status() != 200 || plan.path("partitions").isEmpty()) {
      boolean isDone = reply.status() == 200 && plan.path("skipped").isEmpty();
      return isDone ? null : "the plan of the recovery is " + reply;
    }
    String lost =
        plan.path("absent").valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    for (JsonNode absent : plan.path("absent")) {
      if (cluster.member(absent.asInt()).isRunning()) {
        return "the plan gives up node " + absent + ", which runs";
      }
    }
    String path = "/v1/recovery?plan=%s&lost=%s".formatted(plan.path("id").asText(), lost);
    Reply done = cluster.call(survivor, "POST", path, "");
    if (done.status() != 409 && done.status() != 503) {
      note(done.status() == 200 ? done.body() : plan, "savedOffset", safeBelow);
    }
    return "the recovery is told " + done;
  }

  /** Does what the status asks for, and returns what it still complains of. */
  private @Nullable String tidyUp(Set<Long> returned) {
    for (LocalNode node : cluster.members()) {
      JsonNode status = cluster.call(node, "GET", "/v1/status", "").body();
      String health = status.path("health").asText();
      if (health.equalsIgnoreCase("healthy")) {
        continue;
      }
      if (health.equalsIgnoreCase("degraded")) {
        ask("POST", "/v1/recovery/resume-cleanup");
        for (JsonNode merge : ask("GET", "/v1/merges").body().path("merges")) {
          ask("DELETE", "/v1/merges/" + merge.path("id").asText());
        }
        ask("GET", "/v1/streams").body().findValuesAsText("name").stream()
            .filter(name -> name.contains(".returned"))
            .forEach(name -> readAndDelete("/v1/streams/" + name, returned));
      }
      return "after the recovery, node " + node.id() + " says " + status.path("reason");
    }
    return null;
  }

  /** The deletion names what was seen before the reading, so it takes no message that is unread. */
  private void readAndDelete(String path, Set<Long> returned) {
    JsonNode stream = ask("GET", path).body();
    for (JsonNode partition : stream.path("partitions")) {
      String from = "start";
      JsonNode page;
      do {
        Reply reply =
            ask(
                "GET",
                "%s/messages?wait=0&partition=%s&from=%s"
                    .formatted(path, partition.path("partition"), from));
        if (reply.status() != 200) {
          return;
        }
        page = reply.body();
        for (String value : page.findValuesAsText("valueBase64")) {
          returned.add(ChaosMessage.idOf(Base64.getDecoder().decode(value)));
        }
        from = page.path("position").asText();
      } while (page.path("next").asLong() < page.path("endOffset").asLong());
    }
    if (stream.has("etag")) {
      cluster.deleteIfUnchanged(path + "?erase=true", stream.path("etag").asText());
    }
  }

  private Loss end(Loss.Kind kind, long fromNanos, Map<TopicPartition, Long> safeBelow) {
    var loss = new Loss(kind, fromNanos, history.nanos(), Map.copyOf(safeBelow));
    history.nodes = cluster.members().size();
    history.lossEnds(loss);
    workloads.accept(loss);
    return loss;
  }

  private static void note(JsonNode report, String field, Map<TopicPartition, Long> safeBelow) {
    for (JsonNode one : report.path("partitions")) {
      String stream = one.path("stream").asText("(controller)");
      safeBelow.merge(
          new TopicPartition(stream, one.path("partition").asInt()),
          one.path(field).asLong(),
          Math::min);
    }
  }

  private Reply ask(String method, String path) {
    return cluster.call(cluster.anyMember(), method, path, "");
  }
}
