/**
 * A replicated partition: offsets, duplicates, reads, forwarding and hand-off. Runs on the loop.
 */
@NullMarked
package dev.keelson.partition;

import org.jspecify.annotations.NullMarked;
