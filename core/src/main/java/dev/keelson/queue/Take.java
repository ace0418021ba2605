package dev.keelson.queue;

import dev.keelson.partition.window.Holder;
import java.util.List;

/**
 * A worker's request for jobs.
 *
 * @param partitionIds of any streams. They take turns, so none starves.
 * @param maxJobs in all partitions together, from 1
 * @param fillsBatch whether {@code maxJobs} may be exceeded to reach the end of a record batch
 * @param maxBytes of record batches. Each partition that answers gives one batch at least.
 * @param waitNanos with 0, every partition's leader is asked before the answer is "none"
 */
public record Take(
    String group,
    Holder holder,
    List<Long> partitionIds,
    int maxJobs,
    boolean fillsBatch,
    int maxBytes,
    long waitNanos) {}
