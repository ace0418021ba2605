/** Tests that this build works with the data and the nodes of earlier releases. */
@NullMarked
package dev.keelson.upgrade;

import org.jspecify.annotations.NullMarked;
