/**
 * The benchmark of a slow disk among starved machines. Each node's {@code CpuThief} and the {@code
 * TroubleCounter} have a thread of their own, and are read once that has ended.
 */
@NullMarked
package dev.keelson.bench.starved;

import org.jspecify.annotations.NullMarked;
