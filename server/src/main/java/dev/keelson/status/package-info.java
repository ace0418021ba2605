/**
 * What an operator sees. {@link NodeMonitor} owns this node's statistics and timeline; {@link
 * StatusCollector} gathers those of every node through a {@code ClusterQuery}; {@link Diagnosis}
 * turns them into a health and a reason. The public records are the JSON bodies of the HTTP API.
 *
 * <p>Everything runs on the control loop, which only counts and copies. Whatever is handed out as a
 * {@code Supplier} works on those copies, and is meant to be called on another thread.
 */
@NullMarked
package dev.keelson.status;

import org.jspecify.annotations.NullMarked;
