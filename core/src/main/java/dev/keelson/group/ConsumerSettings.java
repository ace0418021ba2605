package dev.keelson.group;

import dev.keelson.group.assignor.TargetAssignor;

/**
 * What the consumer protocol leaves to the coordinator, and the classic protocol to its clients.
 *
 * @param sessionMillis how long a member may be silent. A member keeps the value with which it
 *     joined, so nodes need not agree on it.
 */
public record ConsumerSettings(int sessionMillis, TargetAssignor assignor) {
  public static final int DEFAULT_SESSION_MILLIS = 45_000;
}
