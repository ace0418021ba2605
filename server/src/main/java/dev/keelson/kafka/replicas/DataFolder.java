package dev.keelson.kafka.replicas;

import dev.keelson.partition.ReplicaStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A node's data folder, which is the one log directory that Kafka's tools see.
 *
 * @param totalBytes the size of its file system when the node started
 * @param replicas passes the state of this node's replicas to its argument, now or in a later cycle
 */
public record DataFolder(
    String path,
    long totalBytes,
    LongSupplier freeBytes,
    Consumer<Consumer<List<ReplicaStatus>>> replicas) {}
