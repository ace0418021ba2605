package dev.keelson.store.packing;

/** Some of a packed file's content, and the part of the file where that is or belongs. */
public sealed interface Stretch permits Block, Stretch.Gap {
  /** What lies between two sound blocks, or between one and an end of the file. */
  record Gap(long filePosition, long fileEnd, long position, long end) implements Stretch {}

  long filePosition();

  long fileEnd();

  long position();

  long end();
}
