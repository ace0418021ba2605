/**
 * The chaos test's queues. Java's share consumers and workers over HTTP take jobs from the same
 * groups, and accept, release, reject, renew, hang and die. Each runs on a thread of its own, and
 * writes into the {@code QueueRecord}, which the {@code QueueCheck} compares with each {@code
 * QueuePromise}.
 */
@NullMarked
package dev.keelson.chaos.queue;

import org.jspecify.annotations.NullMarked;
