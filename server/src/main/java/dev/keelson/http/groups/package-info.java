/**
 * The HTTP routes for consumer groups, and the JSON that they answer with. They make the same
 * requests of a group's coordinator as Kafka's tools do, and join the answers to the offsets that
 * the partitions' leaders report. Runs on the control loop, and builds its answers on the HTTP
 * workers.
 */
@NullMarked
package dev.keelson.http.groups;

import org.jspecify.annotations.NullMarked;
