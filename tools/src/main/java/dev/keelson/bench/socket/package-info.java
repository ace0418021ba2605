/** The load generator's sockets, which carry length-prefixed frames at the least cost. */
@NullMarked
package dev.keelson.bench.socket;

import org.jspecify.annotations.NullMarked;
