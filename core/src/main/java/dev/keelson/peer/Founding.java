package dev.keelson.peer;

import java.util.List;

/** The outcome of bootstrapping a cluster. It is the same on every node and never changes. */
public record Founding(long clusterId, List<Founder> founders) {}
