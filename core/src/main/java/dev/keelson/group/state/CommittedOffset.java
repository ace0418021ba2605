package dev.keelson.group.state;

/** How far a group has committed in one partition of a topic. */
public record CommittedOffset(String group, String topic, int partition, long offset) {}
