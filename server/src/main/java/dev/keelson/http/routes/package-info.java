/**
 * The handlers of the HTTP API, in one {@code Routes} class for each part of {@code openapi.yaml}.
 * They own only the state of requests in progress.
 *
 * <p>Publishes and reads run on their connection's shard, and other handlers on the control loop.
 * {@link BatchBodyParser}, {@link MessagePage} and the rendering of JSON run on worker threads, on
 * copies.
 */
@NullMarked
package dev.keelson.http.routes;

import org.jspecify.annotations.NullMarked;
