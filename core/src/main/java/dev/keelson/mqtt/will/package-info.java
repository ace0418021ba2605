/**
 * When the wills that are due are tried, and what an attempt can come to. It runs on the shard of
 * the sessions' keeper.
 */
@NullMarked
package dev.keelson.mqtt.will;

import org.jspecify.annotations.NullMarked;
