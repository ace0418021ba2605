/**
 * The one place where real threads, sockets, disks and the clock are wired together, and where a
 * node starts and stops. {@code Server} starts a node on the thread that becomes its {@code
 * EventLoop}. It builds {@code Core}, which is the part that the simulator runs too, and puts the
 * Kafka and HTTP {@code Listeners} in front of that. Apart from {@code Preload} and the shutdown
 * hook, everything here runs on the control loop.
 */
@NullMarked
package dev.keelson.node;

import org.jspecify.annotations.NullMarked;
