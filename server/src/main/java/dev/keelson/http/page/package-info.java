/**
 * What an HTTP reader is sent: pages of messages, and the positions from which to go on. Nothing
 * here is shared, so it runs on any loop or on an HTTP worker.
 */
@NullMarked
package dev.keelson.http.page;

import org.jspecify.annotations.NullMarked;
