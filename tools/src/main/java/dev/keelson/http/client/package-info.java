/**
 * A client of the HTTP API, for Keelson's own commands. Calls block the caller's thread, so no node
 * uses it.
 */
@NullMarked
package dev.keelson.http.client;

import org.jspecify.annotations.NullMarked;
