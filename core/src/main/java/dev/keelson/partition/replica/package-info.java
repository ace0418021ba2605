/**
 * One replica, which joins a Raft instance to its stored log, its state and the links to peers; its
 * part in deciding what may be deleted; and the wire format of Raft's messages. It runs on the
 * partition's shard.
 */
@NullMarked
package dev.keelson.partition.replica;

import org.jspecify.annotations.NullMarked;
