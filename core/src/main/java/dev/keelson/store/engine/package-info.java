/**
 * Puts the store together. {@code DiskStore} implements {@code Store}, and {@code SegmentFlusher}
 * drives the background work; both run on the control loop. Each shard has a {@code ShardFlusher}
 * for its own logs. {@code StoreRecovery} and {@code Quarantine} block, and run only during
 * start-up.
 */
@NullMarked
package dev.keelson.store.engine;

import org.jspecify.annotations.NullMarked;
