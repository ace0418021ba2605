package dev.keelson.peer;

import dev.keelson.schema.Release;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a node is told about itself and its cluster at start.
 *
 * @param address where other nodes reach this node
 * @param restartWaitNanos the longest that replicas wait for absent peers after a start or a pause
 * @param refusal is given a one-line reason if it turns out that the node must not run
 */
public record PeerSettings(
    int node,
    Address address,
    List<Address> seeds,
    Release release,
    long restartWaitNanos,
    Consumer<String> refusal) {}
