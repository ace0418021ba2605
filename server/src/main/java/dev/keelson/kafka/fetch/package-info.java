/**
 * Fetch, ListOffsets and OffsetForLeaderEpoch. Each connection owns one {@code FetchSession}, which
 * has a {@code FetchCursor} for each partition and a {@code LongPoll} that decides when to respond.
 * Fetch runs on its connection's shard, and the other two on the control loop.
 */
@NullMarked
package dev.keelson.kafka.fetch;

import org.jspecify.annotations.NullMarked;
