package dev.keelson.kafka.network;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CLUSTER_ACTION;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** The operations that Kafka defines for each type of resource. */
final class AuthorizedOperations {
  private static final Map<ResourceType, List<AclOperation>> DEFINED =
      Map.of(
          ResourceType.TOPIC,
              List.of(
                  READ, WRITE, CREATE, DELETE, ALTER, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS),
          ResourceType.GROUP, List.of(READ, DELETE, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS),
          ResourceType.CLUSTER,
              List.of(
                  CREATE,
                  ALTER,
                  DESCRIBE,
                  CLUSTER_ACTION,
                  DESCRIBE_CONFIGS,
                  ALTER_CONFIGS,
                  IDEMPOTENT_WRITE));

  private AuthorizedOperations() {}

  static int on(ResourceType type, Predicate<AclOperation> isAllowed) {
    int bits = 0;
    for (AclOperation operation : DEFINED.getOrDefault(type, List.of())) {
      bits |= isAllowed.test(operation) ? 1 << operation.code() : 0;
    }
    return bits;
  }
}
