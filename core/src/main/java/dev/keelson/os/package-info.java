/**
 * Calls to the C library, for what the JDK does not offer. This package has no state, and a call
 * runs on, and may block, the caller's thread.
 */
@NullMarked
package dev.keelson.os;

import org.jspecify.annotations.NullMarked;
