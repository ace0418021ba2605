package dev.keelson.bench.job;

/** The node that a client believes to lead a stream, and since which leader epoch (-1: unknown). */
public record KnownLeader(Broker broker, int epoch) {}
