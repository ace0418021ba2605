/**
 * The chaos test's reads by key. Writers publish and delete keys in a plain and a compacted stream
 * while those gain partitions, and readers ask for keys' latest messages and histories. Each runs
 * on a thread of its own, and writes into the {@code KeyRecord}, which the {@code KeyCheck}
 * compares with each {@code KeyPromise}.
 */
@NullMarked
package dev.keelson.chaos.keys;

import org.jspecify.annotations.NullMarked;
