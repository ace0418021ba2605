/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.store.segment;

import org.jspecify.annotations.NullMarked;
