/**
 * Who should lead a partition, and who should be in it: leadership transfers away from unfit nodes
 * and back to the preferred leader, and membership changes. It runs on the partition's shard.
 */
@NullMarked
package dev.keelson.partition.leadership;

import org.jspecify.annotations.NullMarked;
