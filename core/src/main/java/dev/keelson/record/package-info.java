/**
 * Kafka's record batches, which are what every partition stores, whichever protocol they came by.
 * {@code RecordBatches} builds a batch and checks its header, and {@code RecordScan} checks the
 * records in it; any thread may use those. A {@code BatchValidator} belongs to one loop, and moves
 * scans that are too long for the loop to an executor.
 */
@NullMarked
package dev.keelson.record;

import org.jspecify.annotations.NullMarked;
