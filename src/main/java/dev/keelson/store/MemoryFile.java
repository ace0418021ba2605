package dev.keelson.store;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** An index of a {@link SortedLog}. It is only a hint, so after a restart it is rebuilt. */
final class MemoryFile implements Disk.File {
  private byte[] bytes = {};
  private int size;

  @Override
  public synchronized void read(ByteBuffer into, long position) {
    if (position < size) {
      into.put(bytes, (int) position, (int) Math.min(into.remaining(), size - position));
    }
  }

  @Override
  public synchronized void write(ByteBuffer from, long position) {
    size = Math.max(size, (int) position + from.remaining());
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    from.get(bytes, (int) position, from.remaining());
  }

  @Override
  public synchronized long size() {
    return size;
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
