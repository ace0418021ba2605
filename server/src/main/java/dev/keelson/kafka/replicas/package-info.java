/**
 * The APIs with which an operator looks at replicas and moves them, a class for each. They keep no
 * state between requests. Runs on the control loop.
 */
@NullMarked
package dev.keelson.kafka.replicas;

import org.jspecify.annotations.NullMarked;
