/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.core;

import org.jspecify.annotations.NullMarked;
