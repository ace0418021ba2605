/**
 * The Prometheus metrics. {@link Metrics} owns the registry and the text format, and the other
 * classes register metrics with it. No figure is stored here: a scrape reads each from its owner on
 * the control loop, and a worker thread then renders the text.
 */
@NullMarked
package dev.keelson.metrics;

import org.jspecify.annotations.NullMarked;
