/**
 * Describes streams and their partitions for an operator. It has no state, so any thread may use
 * it.
 */
@NullMarked
package dev.keelson.status.streams;

import org.jspecify.annotations.NullMarked;
