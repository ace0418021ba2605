/**
 * Signing in with a password, and the certificates behind TLS. Files are touched only at start and
 * by the command line; slow hashing runs on an executor.
 */
@NullMarked
package dev.keelson.security;

import org.jspecify.annotations.NullMarked;
