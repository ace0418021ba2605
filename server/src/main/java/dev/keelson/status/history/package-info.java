/**
 * The last five minutes, for the console's charts. {@link NodeHistory} holds one node's figures, on
 * its loop. {@link ClusterHistory} combines copies of those from all nodes, on any thread.
 */
@NullMarked
package dev.keelson.status.history;

import org.jspecify.annotations.NullMarked;
