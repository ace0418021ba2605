/** Groups under load, with Kafka's own clients: {@code keelson bench groups} and {@code queues}. */
@NullMarked
package dev.keelson.bench.groups;

import org.jspecify.annotations.NullMarked;
