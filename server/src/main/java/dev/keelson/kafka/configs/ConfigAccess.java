package dev.keelson.kafka.configs;

import dev.keelson.kafka.network.Call;
import dev.keelson.record.Refusal;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Which permission covers the settings of each type of resource. */
final class ConfigAccess {
  private ConfigAccess() {}

  /** Null if the client may do this to the resource's settings. */
  static @Nullable Refusal refusal(Call call, AclOperation operation, byte type, String name) {
    return switch (ConfigResource.Type.forId(type)) {
      case TOPIC ->
          unless(call.may(operation, ResourceType.TOPIC, name), Errors.TOPIC_AUTHORIZATION_FAILED);
      case GROUP ->
          unless(call.may(operation, ResourceType.GROUP, name), Errors.GROUP_AUTHORIZATION_FAILED);
      case BROKER, BROKER_LOGGER, CLIENT_METRICS ->
          unless(call.mayOnCluster(operation), Errors.CLUSTER_AUTHORIZATION_FAILED);
      case UNKNOWN -> new Refusal(Errors.INVALID_REQUEST, "There is no such type of resource.");
    };
  }

  private static @Nullable Refusal unless(boolean allowed, Errors error) {
    return allowed ? null : Refusal.of(error);
  }
}
