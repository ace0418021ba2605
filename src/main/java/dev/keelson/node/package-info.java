/**
 * The one place where real threads, sockets, disks and the clock are wired together. {@code Server}
 * starts a node on the thread that becomes its {@code EventLoop}; {@code Core} is the part that the
 * simulator runs too.
 */
@NullMarked
package dev.keelson.node;

import org.jspecify.annotations.NullMarked;
