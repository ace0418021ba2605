package dev.keelson.access;

import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** What one client may do at this moment. Any loop may ask. */
public interface Rights {
  /** Those of every client of a cluster that asks nobody to sign in. */
  Rights ALL = (_, _, _) -> true;

  boolean allow(AclOperation operation, ResourceType type, String name);
}
