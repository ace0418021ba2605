/**
 * What the cluster consists of and who does what: the controller, placement, each node's copy of
 * the metadata, and the gossip that spreads it along with who leads and who is up. Runs on the
 * loop.
 */
@NullMarked
package dev.keelson.cluster;

import org.jspecify.annotations.NullMarked;
