/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.partition.replication;

import org.jspecify.annotations.NullMarked;
