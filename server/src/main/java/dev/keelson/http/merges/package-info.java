/**
 * The routes for what returning nodes have brought after a recovery. They run on the control loop.
 */
@NullMarked
package dev.keelson.http.merges;

import org.jspecify.annotations.NullMarked;
