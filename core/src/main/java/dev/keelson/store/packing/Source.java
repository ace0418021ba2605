package dev.keelson.store.packing;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Bytes that can be read at any position. */
public interface Source {
  Source EMPTY = (_, _) -> {};

  /** See {@link dev.keelson.store.disk.Disk.File#read}. */
  void read(ByteBuffer into, long position) throws IOException;
}
