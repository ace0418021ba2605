/** A replicated stream: offsets, duplicates, reads, forwarding and hand-off. Runs on the loop. */
@NullMarked
package dev.keelson.stream;

import org.jspecify.annotations.NullMarked;
