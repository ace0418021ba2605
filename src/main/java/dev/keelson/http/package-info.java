/**
 * The HTTP port: devices, the admin API, health checks, metrics and the console. Sockets and routes
 * run on the loop. Parsing and rendering of any size go to {@link dev.keelson.http.HttpWorkers}, on
 * copies.
 */
@NullMarked
package dev.keelson.http;

import org.jspecify.annotations.NullMarked;
