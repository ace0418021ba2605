/**
 * What the APIs have in common: finding a topic, a partition and its leader, and the error to give
 * when that fails. Its only state is the list of requests that wait for a change in the metadata.
 * Any loop may look things up, and each has a list of its own.
 */
@NullMarked
package dev.keelson.kafka.routing;

import org.jspecify.annotations.NullMarked;
