/** The one place where real threads, sockets, disks and the clock are wired together. */
@NullMarked
package dev.keelson.node;

import org.jspecify.annotations.NullMarked;
