/**
 * Metadata, and the APIs that describe and change topics, a class for each. They keep no state:
 * they read this node's copy of the metadata, and send changes to the controller, or for
 * DeleteRecords to the partition's leader. Runs on the loop.
 */
@NullMarked
package dev.keelson.kafka.admin;

import org.jspecify.annotations.NullMarked;
