/**
 * The HTTP port: publishing and reading, the admin API, health checks, metrics and the console.
 * {@link HttpListener} wires the handlers in {@code routes} to the server in {@code network}, and
 * owns the memory budgets that they share.
 *
 * <p>Publishes and reads run on their connection's shard, and all other routes on the control loop.
 * Parsing and rendering that may take long go to {@link dev.keelson.http.network.HttpWorkers},
 * which work on copies.
 */
@NullMarked
package dev.keelson.http;

import org.jspecify.annotations.NullMarked;
