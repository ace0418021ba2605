/**
 * Values that say where a subscription begins and how far it has got. Subscribers and the keepers
 * of shared subscriptions exchange them, on any loop.
 */
@NullMarked
package dev.keelson.mqtt.position;

import org.jspecify.annotations.NullMarked;
