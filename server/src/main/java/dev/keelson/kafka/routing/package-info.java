/**
 * What the APIs have in common: finding a topic, a partition and its leader, and the error to give
 * when that fails. Its only state is the list of requests that wait for a change in the metadata.
 * Runs on the loop. Lanes may look things up, but only serial code changes the list.
 */
@NullMarked
package dev.keelson.kafka.routing;

import org.jspecify.annotations.NullMarked;
