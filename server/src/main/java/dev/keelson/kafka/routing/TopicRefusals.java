package dev.keelson.kafka.routing;

import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.door.OfferedBatch;
import dev.keelson.kafka.network.Call;
import dev.keelson.record.Refusal;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The reasons for refusing a change to a topic, as Kafka's errors. Null means that nothing is
 * refused.
 */
public final class TopicRefusals {
  public static final Refusal NAMED_TWICE =
      new Refusal(Errors.INVALID_REQUEST, "The request names this more than once.");

  private TopicRefusals() {}

  /** Kafka takes the permission to create topics either on the cluster or on the name. */
  public static boolean mayCreate(Call call, String name) {
    return call.mayOnCluster(AclOperation.CREATE)
        || call.may(AclOperation.CREATE, ResourceType.TOPIC, name);
  }

  /** Why no client may create a topic of this name. */
  public static @Nullable Refusal onName(String name) {
    if (!Topic.isValidName(name)) {
      return of(Verdict.INVALID_NAME);
    }
    return org.apache.kafka.common.internals.Topic.isInternal(name)
        ? OfferedBatch.INTERNAL_TOPIC
        : null;
  }

  /** Why the client may not change this topic. {@code topic} is null if none has that name. */
  public static @Nullable Refusal onChanging(
      Call call, AclOperation operation, String name, @Nullable Topic topic) {
    if (!call.may(operation, ResourceType.TOPIC, name)) {
      return Refusal.of(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    if (topic == null) {
      return onMissing(call, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    return topic.settings().internal() ? OfferedBatch.INTERNAL_TOPIC : null;
  }

  /** {@code error}, unless the topic may be missing only from this node's metadata. */
  public static Refusal onMissing(Call call, Errors error) {
    return call.isMetadataConfirmed()
        ? Refusal.of(error)
        : new Refusal(
            Errors.REQUEST_TIMED_OUT,
            "This node cannot reach the controller, and may have missed a change. Try again.");
  }

  /** What the controller said of one item of a command. */
  public static @Nullable Refusal onItem(CommandResult result, int item) {
    return switch (result) {
      case CommandResult.Decided decided -> of(decided.verdicts().get(item));
      case CommandResult.Unavailable _ ->
          new Refusal(Errors.NOT_CONTROLLER, "No controller took the change. Nothing was changed.");
      case CommandResult.Unknown _ ->
          new Refusal(Errors.REQUEST_TIMED_OUT, "The change may yet be made. Look, and try again.");
    };
  }

  public static @Nullable Refusal of(Verdict verdict) {
    Errors error =
        switch (verdict) {
          case DONE -> Errors.NONE;
          case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case INVALID_NAME -> Errors.INVALID_TOPIC_EXCEPTION;
          case INVALID_PARTITIONS -> Errors.INVALID_PARTITIONS;
          case INVALID_REPLICAS, NOT_ENOUGH_NODES -> Errors.INVALID_REPLICATION_FACTOR;
          case LEVEL_UNSUPPORTED, LEVEL_CANNOT_FALL -> Errors.INVALID_UPDATE_VERSION;
          case NODES_DOWN -> Errors.FEATURE_UPDATE_FAILED;
          case FEATURE_OFF, INVALID_SETTINGS -> Errors.INVALID_CONFIG;
          case INVALID_ASSIGNMENT -> Errors.INVALID_REPLICA_ASSIGNMENT;
          case NOT_MOVING -> Errors.NO_REASSIGNMENT_IN_PROGRESS;
          case NOT_DRAINED, NODE_IS_UP -> Errors.INVALID_REQUEST;
          case EXPIRY_PENDING -> Errors.REQUEST_TIMED_OUT;
          case OVERTAKEN -> Errors.NOT_CONTROLLER;
          case NO_LONGER_ALLOWED -> Errors.CLUSTER_AUTHORIZATION_FAILED;
          case TOO_LARGE, BEING_DELETED, NO_CAPACITY -> Errors.POLICY_VIOLATION;
        };
    return error == Errors.NONE ? null : new Refusal(error, verdict.explanation());
  }
}
