/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.kafka.produce;

import org.jspecify.annotations.NullMarked;
