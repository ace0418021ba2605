/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.node.net;

import org.jspecify.annotations.NullMarked;
