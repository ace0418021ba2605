package dev.keelson.peer;

import java.util.List;
import java.util.function.Consumer;

/**
 * Who this node is.
 *
 * @param restartWaitNanos see {@link RestartWait}
 * @param refusal told, in one line, if the node must not run
 */
public record PeerSettings(
    int node,
    Address address,
    List<Address> seeds,
    long restartWaitNanos,
    Consumer<String> refusal) {}
