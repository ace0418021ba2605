/**
 * A client that asks as much of a node as the node will take, to show what that does to the
 * benchmark's ordinary load. Start at {@code Flood}. Each connection has a thread that writes and
 * one that reads.
 */
@NullMarked
package dev.keelson.bench.flood;

import org.jspecify.annotations.NullMarked;
