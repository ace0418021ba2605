package dev.keelson.http.network;

import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/**
 * The permission that a request needs, in the terms of Kafka's ACLs, so that one set of rules
 * serves both Kafka and HTTP.
 */
public sealed interface Permission {
  /** To found the cluster. It is all that can be granted before there is one. */
  Permission TO_FOUND = new OnCluster(AclOperation.CLUSTER_ACTION);

  /** Nothing, not even signing in. */
  record None() implements Permission {}

  record OnCluster(AclOperation operation) implements Permission {}

  record OnStream(AclOperation operation, String name) implements Permission {}

  /** For the messages with one key, or if that is null, with any one of the stream's keys. */
  record OnKey(AclOperation operation, String stream, @Nullable String key) implements Permission {}

  record OnGroup(AclOperation operation, String name) implements Permission {}

  record Either(Permission first, Permission second) implements Permission {}
}
