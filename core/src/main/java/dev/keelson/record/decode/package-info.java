/**
 * The one decoder of the records in a batch. The check of a publish and every later reader use
 * {@code RecordReader}, and {@code ArchitectureTest} keeps them from any other. The codecs' frames
 * are read here, and their libraries unpack what is inside, because the libraries' own streams
 * recurse and allocate as a batch tells them to.
 *
 * <p>Any thread may use it. Nothing is kept from one batch to the next, so what becomes of a batch
 * depends on its bytes alone.
 */
@NullMarked
package dev.keelson.record.decode;

import org.jspecify.annotations.NullMarked;
