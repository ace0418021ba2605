package dev.keelson.peer;

/** One of the seeds that bootstrapped the cluster, as it was at that moment. */
public record Founder(int node, int incarnation, Address address) {}
