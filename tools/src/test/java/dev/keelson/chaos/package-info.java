/**
 * The chaos test: real node processes, stock clients and random faults. Each client runs on a
 * thread of its own, and records what it sent and was told. Its {@code Workload} then checks that
 * record against each promise. The test knows a node only as a client or an operator does.
 */
@NullMarked
package dev.keelson.chaos;

import org.jspecify.annotations.NullMarked;
