/** TODO: say what this package owns, and on which thread it runs. */
@NullMarked
package dev.keelson.http.routes;

import org.jspecify.annotations.NullMarked;
