/**
 * Reads by key. A read is a scan with a budget, which ends in an answer or a cursor. {@link
 * dev.keelson.keys.StreamSearch} asks each partition's leader, where a {@link
 * dev.keelson.keys.PartitionSearch} reads the log as any consumer would, and leaves filters in the
 * {@link dev.keelson.keys.KeyIndex} for the next search. Nothing here is stored, and no publish
 * does any work for it.
 *
 * <p>All state belongs to the control loop. Only {@link dev.keelson.keys.BlockScan} runs on other
 * threads.
 */
@NullMarked
package dev.keelson.keys;

import org.jspecify.annotations.NullMarked;
