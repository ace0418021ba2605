/**
 * Packed files: a run of bytes that is stored in compressed, checksummed blocks. This package knows
 * nothing of what the bytes mean. Its objects serve one job each, on a disk thread or at start-up.
 */
@NullMarked
package dev.keelson.store.packing;

import org.jspecify.annotations.NullMarked;
