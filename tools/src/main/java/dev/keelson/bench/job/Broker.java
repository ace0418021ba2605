package dev.keelson.bench.job;

/** Where a node listens for clients. */
public record Broker(int id, String host, int port) {}
