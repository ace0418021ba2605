/**
 * Who a client is, and what it may do. Users and rules live in the cluster's metadata, and are read
 * on any loop. However a client signs in, the result is an {@code Identity}.
 */
@NullMarked
package dev.keelson.access;

import org.jspecify.annotations.NullMarked;
