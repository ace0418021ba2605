/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.cluster.gossip;

import org.jspecify.annotations.NullMarked;
