/**
 * Makes a cluster's certificate authority, its nodes' certificates and its first administrator, for
 * {@code keelson secure}. The only user of BouncyCastle, which a node therefore does not carry.
 * Runs on the main thread.
 */
@NullMarked
package dev.keelson.security.setup;

import org.jspecify.annotations.NullMarked;
