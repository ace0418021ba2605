package dev.keelson.bench.load;

/** Where a node listens for clients. */
public record Broker(int id, String host, int port) {}
