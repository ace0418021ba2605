package dev.keelson.boot;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipEntry;

/**
 * Reads a jar into memory and lists its entries, still compressed. The JDK's own readers need a
 * file, or else inflate everything. The offsets are those of the ZIP specification, 4.3.7 to
 * 4.3.16.
 */
final class JarEntries {
  private static final int END_SIGNATURE = 0x06054b50;
  private static final int DIRECTORY_SIGNATURE = 0x02014b50;
  private static final int END_BYTES = 22;
  private static final int DIRECTORY_HEADER_BYTES = 46;
  private static final int LOCAL_HEADER_BYTES = 30;

  /** One file in a jar, named by the position of its header in the central directory. */
  record Entry(ByteBuffer jar, int header) {
    byte[] read() {
      int local = jar.getInt(header + 42);
      int start = local + LOCAL_HEADER_BYTES + jar.getChar(local + 26) + jar.getChar(local + 28);
      var content = new byte[jar.getInt(header + 24)];
      if (jar.getChar(header + 10) == ZipEntry.STORED) {
        jar.get(start, content);
        return content;
      }
      try (var inflater = new Inflater(true)) {
        inflater.setInput(jar.slice(start, jar.getInt(header + 20)));
        inflater.inflate(content);
        return content;
      } catch (DataFormatException e) {
        throw new IllegalStateException("a jar is damaged. Install Keelson again.", e);
      }
    }
  }

  private JarEntries() {}

  static void forEach(Path file, BiConsumer<String, Entry> visitor) throws IOException {
    ByteBuffer jar = copy(file);
    int end = jar.limit() - END_BYTES;
    while (jar.getInt(end) != END_SIGNATURE) {
      end--;
    }
    int header = jar.getInt(end + 16);
    while (jar.getInt(header) == DIRECTORY_SIGNATURE) {
      var name = new byte[jar.getChar(header + 28)];
      jar.get(header + DIRECTORY_HEADER_BYTES, name);
      visitor.accept(new String(name, UTF_8), new Entry(jar, header));
      header +=
          DIRECTORY_HEADER_BYTES
              + name.length
              + jar.getChar(header + 30)
              + jar.getChar(header + 32);
    }
  }

  /** Outside the heap, and not counted against the limit on direct buffers. */
  private static ByteBuffer copy(Path file) throws IOException {
    try (var channel = FileChannel.open(file)) {
      ByteBuffer jar = Arena.global().allocate(channel.size()).asByteBuffer();
      while (jar.hasRemaining()) {
        if (channel.read(jar) < 0) {
          throw new IOException(file + " changed while it was being read");
        }
      }
      return jar.order(ByteOrder.LITTLE_ENDIAN);
    }
  }
}
