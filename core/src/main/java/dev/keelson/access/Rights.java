package dev.keelson.access;

import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** What one client may do at this moment. Any thread may ask. */
public interface Rights {
  /** Those of every client of a cluster that asks nobody to sign in. */
  Rights ALL = (_, _, _) -> true;

  Rights NONE = (_, _, _) -> false;

  /** What a client is told if its rights {@linkplain #hasLapsed have lapsed}. */
  String LAPSED = "The credential has expired, or has been revoked.";

  boolean allow(AclOperation operation, ResourceType type, String name);

  /** Whether the client may read or write the whole stream, or at least some of its keys. */
  default boolean allowSomeKey(AclOperation operation, String stream) {
    return allow(operation, ResourceType.TOPIC, stream);
  }

  /** The same, for every stream that there is or may ever be. */
  default boolean allowSomeKeyOfEveryStream(AclOperation operation) {
    return allowSomeKey(operation, ResourcePattern.WILDCARD_RESOURCE);
  }

  /** The same, for the messages with one key. A message with no key counts as having "". */
  default boolean allowKey(AclOperation operation, String stream, String key) {
    return allow(operation, ResourceType.TOPIC, stream);
  }

  /**
   * Whether what the client signed in with has expired, or has been changed or revoked. It then has
   * no right at all, which says nothing of the rules: it must be made to sign in again.
   */
  default boolean hasLapsed() {
    return false;
  }

  /** If not, a refusal says nothing of the client: this node is starting, or has been removed. */
  default boolean areKnown() {
    return true;
  }

  /** The name with which the client's messages are stamped. Null unless it is a device. */
  default @Nullable String stamp() {
    return null;
  }
}
