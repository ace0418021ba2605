/** The load generator's sockets, which carry frames at the least cost, and an echo server. */
@NullMarked
package dev.keelson.bench.socket;

import org.jspecify.annotations.NullMarked;
