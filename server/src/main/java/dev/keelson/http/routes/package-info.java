/**
 * The handlers of the HTTP API, in one {@code Routes} class for each part of {@code openapi.yaml}.
 * They own only the state of requests in progress.
 *
 * <p>Handlers run on the node's loop. {@link BatchBodyParser}, {@link MessagePage} and the
 * rendering of JSON run on worker threads, on copies.
 */
@NullMarked
package dev.keelson.http.routes;

import org.jspecify.annotations.NullMarked;
