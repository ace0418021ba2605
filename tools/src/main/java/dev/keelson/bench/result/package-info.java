/**
 * What a benchmark asked for and what it measured, in a form that adds up across threads, processes
 * and machines, and the report drawn from it. Plain data: each object belongs to whoever holds it.
 */
@NullMarked
package dev.keelson.bench.result;

import org.jspecify.annotations.NullMarked;
