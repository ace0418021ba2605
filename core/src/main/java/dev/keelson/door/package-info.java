/**
 * The front door: all that happens to a publish between its listener and its partition, whatever
 * its protocol. Start at {@code FrontDoor}. A publish stays on the loop of its connection.
 */
@NullMarked
package dev.keelson.door;

import org.jspecify.annotations.NullMarked;
