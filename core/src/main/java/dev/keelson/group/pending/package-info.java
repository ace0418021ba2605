/**
 * Offsets that are committed within transactions. It runs inside a group's coordinator, on that
 * coordinator's shard.
 */
@NullMarked
package dev.keelson.group.pending;

import org.jspecify.annotations.NullMarked;
