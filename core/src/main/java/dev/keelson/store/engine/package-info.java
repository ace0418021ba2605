/**
 * Puts the store together. {@code DiskStore} implements {@code Store}, and {@code SegmentFlusher}
 * drives the background work; both run on the loop. {@code StoreRecovery} and {@code Quarantine}
 * block, and run only during start-up.
 */
@NullMarked
package dev.keelson.store.engine;

import org.jspecify.annotations.NullMarked;
