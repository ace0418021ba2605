/**
 * Runs benchmarks against anything that speaks the Kafka protocol: prepares the streams, starts the
 * processes that generate the load, and, on a local cluster, injects faults and meters the nodes.
 * Its calls block, and none of it runs inside a node.
 */
@NullMarked
package dev.keelson.bench;

import org.jspecify.annotations.NullMarked;
