/**
 * Assembles a node from its links, its replicas and its cluster membership. It owns no state of its
 * own. Runs on the control loop.
 */
@NullMarked
package dev.keelson.core;

import org.jspecify.annotations.NullMarked;
