/** The other end of the HTTP API, for Keelson's own commands. Calls block; no node uses it. */
@NullMarked
package dev.keelson.http.client;

import org.jspecify.annotations.NullMarked;
