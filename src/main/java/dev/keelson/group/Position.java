package dev.keelson.group;

/** How far a group has committed in one partition of a topic. */
public record Position(String group, String topic, int partition, long offset) {}
