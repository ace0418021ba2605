/**
 * The HTTP/1.1 server, which knows no particular route. {@link HttpConnection} owns one socket: it
 * parses a request, has it matched and authorized, reserves memory for its body in an {@link
 * HttpBudget}, and hands it to its {@link Route} as an {@link Exchange}.
 *
 * <p>Everything runs on the node's loop, except the tasks given to {@link HttpWorkers}.
 */
@NullMarked
package dev.keelson.http.network;

import org.jspecify.annotations.NullMarked;
