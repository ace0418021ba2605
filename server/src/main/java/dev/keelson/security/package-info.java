/**
 * Who a client is and what it may do, and the certificates behind TLS. Users and rules live in the
 * cluster's metadata, and are read on any loop. Files are touched only at start and by the command
 * line; slow hashing runs on an executor.
 */
@NullMarked
package dev.keelson.security;

import org.jspecify.annotations.NullMarked;
