/**
 * The way of a publish: admission within a memory budget, routing or forwarding to the leader, the
 * sequence check, the append and the answer. It runs mostly in the partition's lane. Looking for a
 * leader, calls to other nodes and the eviction of producers are serial, and all lanes share the
 * budget.
 */
@NullMarked
package dev.keelson.partition.produce;

import org.jspecify.annotations.NullMarked;
