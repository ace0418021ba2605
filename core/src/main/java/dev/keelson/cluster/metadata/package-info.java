/**
 * The cluster's metadata: nodes, topics, placements and small stored values.
 *
 * <p>{@code MetadataCache} owns this node's {@code Metadata}, which changes only when a {@code
 * MetadataUpdate}, a list of {@code Change}s, is applied. The controller collects the changes for
 * its next update in a {@code MetadataDelta}. {@code ChangeFormat} defines the bytes, both on disk
 * and between nodes.
 *
 * <p>The mutable classes belong to the control loop. Records such as {@code Topic}, {@code Node}
 * and {@code Placement} are immutable, and may be handed to other threads.
 */
@NullMarked
package dev.keelson.cluster.metadata;

import org.jspecify.annotations.NullMarked;
