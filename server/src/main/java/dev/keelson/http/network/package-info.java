/**
 * The HTTP/1.1 server, which knows no particular route. {@link HttpConnection} owns one socket: it
 * parses a request, has it matched and authorized, reserves memory for its body in an {@link
 * HttpBudget}, and hands it to its {@link Route} as an {@link Exchange}.
 *
 * <p>A connection belongs to the loop that owns its socket, and an exchange to the loop that runs
 * its route. All loops share the budgets.
 */
@NullMarked
package dev.keelson.http.network;

import org.jspecify.annotations.NullMarked;
