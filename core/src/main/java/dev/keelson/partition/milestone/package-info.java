/**
 * Where additions of partitions, and the steps of an append, fall in a partition's log. These are
 * immutable values, for any thread.
 */
@NullMarked
package dev.keelson.partition.milestone;

import org.jspecify.annotations.NullMarked;
