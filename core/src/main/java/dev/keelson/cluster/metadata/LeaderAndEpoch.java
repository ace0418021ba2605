package dev.keelson.cluster.metadata;

/** Who leads a partition. An epoch has one leader, and a higher epoch is newer. */
public record LeaderAndEpoch(int node, int epoch) {}
