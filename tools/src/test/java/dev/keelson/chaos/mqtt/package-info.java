/**
 * The chaos test's MQTT clients, their record and its check. The clients work at the level of
 * packets, each on its own thread, so that no library's retries come between a node and the record.
 * A run's folder has every packet in {@code mqtt-packets.log}.
 */
@NullMarked
package dev.keelson.chaos.mqtt;

import org.jspecify.annotations.NullMarked;
