/**
 * Sockets that the loops read and write themselves. A {@code Poller} belongs to one shard, and a
 * {@code ThreadPoller} to one thread. {@code LoopSocket} says which loop may call each of its
 * methods. {@code ShardSeats} and {@code ShardAffinity} decide which shard serves a client.
 */
@NullMarked
package dev.keelson.socket;

import org.jspecify.annotations.NullMarked;
