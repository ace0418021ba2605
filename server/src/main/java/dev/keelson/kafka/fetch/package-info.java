/**
 * Fetch, ListOffsets and OffsetForLeaderEpoch. Each connection owns one {@code FetchSession}, which
 * has a {@code FetchCursor} for each partition and a {@code LongPoll} that decides when to respond.
 * Runs on the loop.
 */
@NullMarked
package dev.keelson.kafka.fetch;

import org.jspecify.annotations.NullMarked;
