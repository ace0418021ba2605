/**
 * The client's side of TLS and SCRAM, for the commands and the benchmark. Has no thread of its own.
 */
@NullMarked
package dev.keelson.security.client;

import org.jspecify.annotations.NullMarked;
