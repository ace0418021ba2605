package dev.keelson.mqtt.publish;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Creates streams on first use. However many clients ask for one, this node has one command for it
 * on the way at a time. Any loop may call.
 */
public final class StreamCreator {
  private static final int MAX_UNDER_WAY = 256;

  /** How long a refusal stands before the controller is asked again. */
  private static final long REFUSAL_NANOS = Nanos.seconds(1);

  /** After these the stream exists, or another attempt may create it. */
  private static final Set<Verdict> NO_REFUSALS =
      EnumSet.of(
          Verdict.DONE,
          Verdict.ALREADY_EXISTS,
          Verdict.BEING_DELETED,
          Verdict.OVERTAKEN,
          Verdict.NO_LONGER_ALLOWED);

  private final Loop control;
  private final Cluster cluster;
  private final int partitions;

  private record Attempt(
      Actor actor, Requester requester, Command.NewTopic topic, List<Consumer<Boolean>> waiting) {}

  /** By stream. None waits after a refusal. These three belong to the control loop. */
  private final Map<String, Attempt> attempts = new HashMap<>();

  /** Each has a connection that waits for it, or a message that counts in a budget. */
  private final Queue<Attempt> unsent = new ArrayDeque<>();

  private int underWay;

  /** A client's stream gets so many {@code partitions}. With 0, none is created for a client. */
  public StreamCreator(Loop control, Cluster cluster, int partitions) {
    this.control = control;
    this.cluster = cluster;
    this.partitions = partitions;
  }

  boolean wouldCreate(Rights rights, String stream) {
    return cluster.metadata().topic(stream) == null && mayMake(rights, stream);
  }

  /** Whether the stream is created for this client if it is missing. */
  boolean mayMake(Rights rights, String stream) {
    return partitions > 0 && !stream.startsWith("__") && mayCreate(rights, stream);
  }

  private static boolean mayCreate(Rights rights, String stream) {
    return rights.allow(AclOperation.CREATE, ResourceType.TOPIC, stream)
        || mayOnCluster(rights, AclOperation.CREATE);
  }

  private static boolean mayOnCluster(Rights rights, AclOperation operation) {
    return rights.allow(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  /**
   * {@code done} runs on the control loop, and learns whether the controller has refused for good.
   */
  void create(MqttUser by, String stream, Consumer<Boolean> done) {
    var actor =
        new Actor(
            by.name(),
            by.address(),
            "mqtt",
            cluster.self(),
            !mayOnCluster(by.rights(), AclOperation.ALTER));
    var requester =
        new Requester(
            control.loops().current().random().nextLong(),
            cluster.metadata().version(),
            control.nanos(),
            () -> true,
            () -> mayCreate(by.rights(), stream));
    control.execute(
        () -> submit(actor, requester, Command.NewTopic.onFirstUse(stream, partitions), done));
  }

  private void submit(
      Actor actor, Requester requester, Command.NewTopic topic, Consumer<Boolean> done) {
    Attempt earlier = attempts.get(topic.name());
    if (earlier == null) {
      var attempt = new Attempt(actor, requester, topic, new ArrayList<>(List.of(done)));
      attempts.put(topic.name(), attempt);
      unsent.add(attempt);
      sendMore();
    } else if (earlier.waiting().isEmpty()) {
      done.accept(true);
    } else {
      earlier.waiting().add(done);
    }
  }

  private void sendMore() {
    while (underWay < MAX_UNDER_WAY && !unsent.isEmpty()) {
      Attempt next = unsent.remove();
      underWay++;
      cluster.submit(
          next.actor(),
          next.requester(),
          new Command.CreateTopics(List.of(next.topic())),
          result -> onResult(next, result));
    }
  }

  private void onResult(Attempt attempt, CommandResult result) {
    underWay--;
    boolean isRefused =
        result instanceof CommandResult.Decided decided && !NO_REFUSALS.contains(decided.verdict());
    if (isRefused) {
      control.schedule(REFUSAL_NANOS, () -> attempts.remove(attempt.topic().name()));
    } else {
      attempts.remove(attempt.topic().name());
    }
    attempt.waiting().forEach(each -> each.accept(isRefused));
    attempt.waiting().clear();
    sendMore();
  }
}
