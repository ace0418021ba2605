/**
 * What an operator sees: this node's figures, the survey that gathers every node's, the verdict
 * drawn from them, and metrics. The loop only counts and copies. Whatever is handed out as a {@code
 * Supplier} works on those copies, and is meant to be called on another thread.
 */
@NullMarked
package dev.keelson.status;

import org.jspecify.annotations.NullMarked;
