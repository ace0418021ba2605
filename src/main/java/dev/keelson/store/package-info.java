/**
 * What a node keeps on its disk: one write-ahead log for all streams, and segments behind it.
 * Called on the loop; only disk threads touch files.
 */
@NullMarked
package dev.keelson.store;

import org.jspecify.annotations.NullMarked;
