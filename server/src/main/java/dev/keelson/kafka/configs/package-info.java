/**
 * The settings of topics and of nodes, under Kafka's names, and the APIs that show and change them.
 * They keep no state: they read this node's copy of the metadata, and send changes to the
 * controller. Runs on the control loop.
 */
@NullMarked
package dev.keelson.kafka.configs;

import org.jspecify.annotations.NullMarked;
