package dev.keelson.cluster;

/** Who leads a stream. An epoch has one leader, and a higher epoch is newer. */
public record Leader(int node, int epoch) {}
