/**
 * The durable state of the consumer groups in one partition of the internal topic. {@code
 * GroupStateLog} owns a {@code GroupRecordTable}: it loads the table when this node becomes the
 * partition's leader, and appends every change to the partition. {@code Compaction} keeps the
 * partition short. Runs on the shard of its partition.
 */
@NullMarked
package dev.keelson.group.state;

import org.jspecify.annotations.NullMarked;
