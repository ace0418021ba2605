package dev.keelson.kafka;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Leader;
import dev.keelson.cluster.Metadata;
import dev.keelson.cluster.Node;
import dev.keelson.cluster.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Streams;
import dev.keelson.stream.Tenure;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Finds the stream behind a topic's partition, and the node that should serve it. */
final class Routing {
  /** How long a request waits for a change of leader to end. Elections are quicker than this. */
  static final long LEADER_PATIENCE_NANOS = Nanos.millis(500);

  /** Where a request that only a stream's leader can answer should go. */
  sealed interface Route {}

  record Here(Tenure tenure) implements Route {}

  /** To a leader that the client has not heard of. */
  record Elsewhere(Leader leader) implements Route {}

  /** Not yet known. {@code error} is for when the client has waited long enough. */
  record Unsettled(Errors error) implements Route {}

  private final Loop loop;
  private final Streams streams;
  private final Cluster cluster;
  private final News news;

  Routing(Loop loop, Streams streams, Cluster cluster, News news) {
    this.loop = loop;
    this.streams = streams;
    this.cluster = cluster;
    this.news = news;
  }

  static Uuid idOf(Topic topic) {
    return new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
  }

  static @Nullable String rackOf(Node node) {
    return node.rack().isEmpty() ? null : node.rack();
  }

  String clusterId() {
    return "%016x".formatted(metadata().clusterId());
  }

  /** For a topic that the metadata lacks, which proves nothing until that has been checked. */
  Errors unknownTopic(Uuid id) {
    if (!cluster.isChecked()) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return id.equals(Uuid.ZERO_UUID) ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.UNKNOWN_TOPIC_ID;
  }

  Errors unknownPartition() {
    return unknownTopic(Uuid.ZERO_UUID);
  }

  @Nullable Topic topic(String name) {
    return metadata().topic(name);
  }

  /** Newer requests give a topic's ID, and older ones its name. */
  @Nullable Topic topic(@Nullable String name, Uuid id) {
    if (id.equals(Uuid.ZERO_UUID)) {
      return name == null ? null : topic(name);
    }
    return metadata().topic(new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()));
  }

  Metadata metadata() {
    return cluster.metadata();
  }

  List<Node> liveNodes() {
    return metadata().nodes().stream().filter(node -> isUp(node.id())).toList();
  }

  @Nullable Node node(int id) {
    return metadata().node(id);
  }

  boolean isUp(int node) {
    return node == cluster.self() || (cluster.isUp(node) && node(node) != null);
  }

  /** The newest leader known here, which may be down. */
  @Nullable Leader leaderOf(long stream) {
    Leader heard = cluster.leaderOf(stream);
    Tenure tenure = streams.tenure(stream);
    return tenure != null && (heard == null || tenure.epoch() > heard.epoch())
        ? new Leader(cluster.self(), tenure.epoch())
        : heard;
  }

  /** The leader, if that is another node and worth sending a client to. */
  @Nullable Leader otherLeaderOf(long stream) {
    Leader leader = leaderOf(stream);
    return leader != null && leader.node() != cluster.self() && isUp(leader.node()) ? leader : null;
  }

  /**
   * Routes a request from a client that knows of {@code clientEpoch}, or -1. An old epoch is no
   * error, since what an earlier leader served is never taken back.
   */
  Route route(long stream, int clientEpoch) {
    Tenure tenure = streams.tenure(stream);
    if (tenure != null && tenure.epoch() >= clientEpoch) {
      return new Here(tenure);
    }
    Leader leader = otherLeaderOf(stream);
    if (leader != null && leader.epoch() > clientEpoch) {
      return new Elsewhere(leader);
    }
    return new Unsettled(
        tenure == null ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.UNKNOWN_LEADER_EPOCH);
  }

  /**
   * A question about one partition that a deposed leader could get wrong.
   *
   * @param clientEpoch the leader epoch that the client knows of, or -1
   */
  record Question(AclOperation operation, String topic, int partition, int clientEpoch) {}

  /** Calls {@code answer} once a majority has confirmed that this node leads, or {@code refuse}. */
  void confirmLeader(
      Call call, Question question, Consumer<Tenure> answer, Consumer<Errors> refuse) {
    if (call.may(question.operation(), ResourceType.TOPIC, question.topic())) {
      confirmBy(loop.nanos() + LEADER_PATIENCE_NANOS, question, answer, refuse);
    } else {
      refuse.accept(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
  }

  private void confirmBy(
      long deadlineNanos, Question question, Consumer<Tenure> answer, Consumer<Errors> refuse) {
    Consumer<Errors> retry =
        error -> {
          if (loop.nanos() < deadlineNanos) {
            news.next(() -> confirmBy(deadlineNanos, question, answer, refuse));
          } else {
            refuse.accept(error);
          }
        };
    Topic topic = topic(question.topic());
    long stream = topic == null ? -1 : topic.stream(question.partition());
    Route route =
        stream < 0 ? new Unsettled(unknownPartition()) : route(stream, question.clientEpoch());
    switch (route) {
      case Elsewhere _ -> refuse.accept(Errors.NOT_LEADER_OR_FOLLOWER);
      case Unsettled(Errors error) -> retry.accept(error);
      case Here(Tenure tenure) ->
          tenure.confirm(
              leads -> {
                if (leads && !tenure.isOver()) {
                  answer.accept(tenure);
                } else {
                  retry.accept(Errors.NOT_LEADER_OR_FOLLOWER);
                }
              });
    }
  }
}
