/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.peer.transport;

import org.jspecify.annotations.NullMarked;
