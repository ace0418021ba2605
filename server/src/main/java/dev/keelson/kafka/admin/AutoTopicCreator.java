package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates topics on first use. However many clients ask for a topic, and however often, this node
 * has one command for it on the way at a time.
 */
public final class AutoTopicCreator {
  private static final Logger LOG = LoggerFactory.getLogger(AutoTopicCreator.class);

  /** Beyond this, clients are told to ask again. */
  private static final int MAX_ATTEMPTS = 2_000;

  /** How long a refusal is repeated to clients before the controller is asked again. */
  private static final long REFUSAL_NANOS = Nanos.seconds(5);

  /** Kafka's answer while it is creating a topic. Every client asks again. */
  private static final Errors PENDING = Errors.LEADER_NOT_AVAILABLE;

  /** These say nothing of the next client's request. */
  private static final Set<Errors> NOT_REPEATED =
      Set.of(
          Errors.TOPIC_ALREADY_EXISTS, Errors.NOT_CONTROLLER, Errors.CLUSTER_AUTHORIZATION_FAILED);

  /** An error on which producers fail, rather than wait for ever. */
  private static final Refusal REFUSED_BEFORE =
      new Refusal(
          Errors.INVALID_TOPIC_EXCEPTION,
          "The last request to create it was refused, so it does not get the default settings. Create it by name.");

  private static final Refusal DELETED =
      new Refusal(
          Errors.UNKNOWN_TOPIC_OR_PARTITION,
          "A deleted topic of that name kept more than the defaults do, or cleanup is paused after a recovery. Create it by name.");

  private final Loop loop;
  private final Cluster cluster;
  private final BrokerSettings settings;

  /** By topic: {@link #PENDING}, or why the controller has just refused to create it. */
  private final Map<String, Errors> attempts = new HashMap<>();

  public AutoTopicCreator(Loop loop, Cluster cluster, BrokerSettings settings) {
    this.loop = loop;
    this.cluster = cluster;
    this.settings = settings;
  }

  /** Whether a topic of this name would be created for a client that has the permission. */
  boolean covers(String name) {
    return settings.autoCreateTopics() && TopicRefusals.onName(name) == null;
  }

  void create(Call call, List<String> names) {
    var topics = new ArrayList<NewTopic>();
    for (String name : names) {
      if (attempts.size() < MAX_ATTEMPTS && attempts.putIfAbsent(name, PENDING) == null) {
        topics.add(NewTopic.onFirstUse(name, settings.defaultPartitions()));
      }
    }
    if (!topics.isEmpty()) {
      boolean onCluster = call.mayOnCluster(AclOperation.CREATE);
      ResourceType type = onCluster ? ResourceType.CLUSTER : ResourceType.TOPIC;
      List<Call.Right> rights =
          (onCluster ? List.of(Resource.CLUSTER_NAME) : names)
              .stream().map(name -> new Call.Right(AclOperation.CREATE, type, name)).toList();
      cluster.submit(
          call.actorAt(cluster.self()),
          call.requester(rights),
          new Command.CreateTopics(topics),
          result -> conclude(topics, result));
    }
  }

  /** What to tell a client about a topic that it has asked for, and that does not exist yet. */
  Errors errorFor(String name) {
    return attempts.getOrDefault(name, PENDING);
  }

  private void conclude(List<NewTopic> topics, CommandResult result) {
    var refused = new LinkedHashMap<String, Refusal>();
    for (int item = 0; item < topics.size(); item++) {
      String name = topics.get(item).name();
      Refusal refusal =
          result instanceof CommandResult.Decided ? TopicRefusals.onItem(result, item) : null;
      if (refusal != null && refusal.error() == Errors.INVALID_CONFIG) {
        refusal = REFUSED_BEFORE;
      } else if (refusal != null && refusal.error() == DELETED.error()) {
        refusal = DELETED;
      }
      if (refusal == null || NOT_REPEATED.contains(refusal.error())) {
        attempts.remove(name);
      } else {
        attempts.put(name, refusal.error());
        refused.put(name, refusal);
      }
    }
    if (!refused.isEmpty()) {
      // Metadata responses have no room for a reason.
      var first = refused.firstEntry();
      LOG.warn(
          "A client asked for the new topic {}, which could not be created. {}",
          first.getKey(),
          first.getValue().message());
      loop.schedule(REFUSAL_NANOS, () -> refused.keySet().forEach(attempts::remove));
    }
  }
}
