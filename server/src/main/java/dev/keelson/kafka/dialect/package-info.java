/** How Kafka's clients differ, and which of them differ in which way. It has no state. */
@NullMarked
package dev.keelson.kafka.dialect;

import org.jspecify.annotations.NullMarked;
