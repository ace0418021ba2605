/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.partition.fetch;

import org.jspecify.annotations.NullMarked;
