package dev.keelson.record.decode;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Compresses with Zstandard in a few megabytes of native memory, whatever the level. Left to
 * itself, the library takes 90 MB at level 19, on each thread that compresses.
 */
public final class ZstdPacker {
  /** Up to this level the library's own sizes are no larger than those below. */
  private static final int USUAL_LEVEL = 3;

  private static final int WINDOW_LOG = 21;
  private static final int TABLE_LOG = 17;
  private static final int BUFFER_BYTES = 16 << 10;

  private ZstdPacker() {}

  public static OutputStream atLevel(int level, OutputStream out) throws IOException {
    var packer = new ZstdOutputStreamNoFinalizer(out, level);
    if (level > USUAL_LEVEL) {
      packer.setWindowLog(WINDOW_LOG).setHashLog(TABLE_LOG).setChainLog(TABLE_LOG);
    }
    return new BufferedOutputStream(packer, BUFFER_BYTES);
  }

  /** Finds repeats as far back as any batch that was accepted can have them. */
  public static OutputStream withLongestWindow(OutputStream out) throws IOException {
    int windowLog = Integer.numberOfTrailingZeros(DecodeLimits.MAX_HELD_BYTES);
    var packer = new ZstdOutputStreamNoFinalizer(out, USUAL_LEVEL).setLong(windowLog);
    return new BufferedOutputStream(packer, BUFFER_BYTES);
  }
}
