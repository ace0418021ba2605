package dev.keelson.http.network;

import org.apache.kafka.common.acl.AclOperation;

/**
 * What a request needs, in the terms of Kafka's access rules, so that one set serves both doors.
 */
public sealed interface Permission {
  /** Nothing, not even signing in. */
  record None() implements Permission {}

  record OnCluster(AclOperation operation) implements Permission {}

  record OnStream(AclOperation operation, String name) implements Permission {}
}
