/**
 * What a process of the load generator is asked to do: which streams, on which brokers, with which
 * clients. Immutable records, which travel between processes as JSON and may be read on any thread.
 */
@NullMarked
package dev.keelson.bench.job;

import org.jspecify.annotations.NullMarked;
