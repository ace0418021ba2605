package dev.keelson.mqtt.feed;

/**
 * A topic follows from its stream's name, so a partition that is renamed gets a new feed. Its old
 * one stops, unless the reader knows that the name is a former one.
 */
public record FeedSource(String stream, long partitionId, boolean isFormerName) {}
