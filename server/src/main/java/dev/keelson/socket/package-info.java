/**
 * Sockets that lanes read and write themselves, beside Netty. Each belongs to one lane at a time.
 */
@NullMarked
package dev.keelson.socket;

import org.jspecify.annotations.NullMarked;
