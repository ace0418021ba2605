/**
 * Metadata, and the APIs that create, grow and delete topics, a class for each. They read this
 * node's copy of the metadata, and send changes to the controller, or for DeleteRecords to the
 * partition's leader. The only state is the list of topics that are being created on first use.
 * Runs on the control loop.
 */
@NullMarked
package dev.keelson.kafka.admin;

import org.jspecify.annotations.NullMarked;
