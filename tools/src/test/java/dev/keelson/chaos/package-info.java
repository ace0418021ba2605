/**
 * The chaos test: real node processes, stock clients and random faults. Each client runs on a
 * thread of its own, and records what it sent and was told in the {@code ClientHistory}, which the
 * {@code Checker} then checks against each {@code Promise}. The test knows a node only as a client
 * or an operator does. Each of its streams has one partition.
 */
@NullMarked
package dev.keelson.chaos;

import org.jspecify.annotations.NullMarked;
