/**
 * Checks that every acknowledged message is read back intact, once, in order and at its
 * acknowledged offset. It owns the bytes of messages and the digests of offsets, and does no I/O.
 * Each object is used by one client thread.
 */
@NullMarked
package dev.keelson.bench.audit;

import org.jspecify.annotations.NullMarked;
