package dev.keelson.store.checkpoint;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Bytes, written as steps that make them from earlier bytes. A step is some new bytes, then the
 * length and the place of a run to copy. A length of 0 ends the patch. So a log with thousands of
 * producers or segments costs a checkpoint only the few that have changed.
 */
final class Patch {
  /** Runs are found by the earlier bytes' aligned blocks, so none is shorter than this. */
  private static final int BLOCK_BYTES = 2 * Long.BYTES;

  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /** Writes the same bytes each time. */
  interface Source {
    void writeTo(DataOutputStream out) throws IOException;
  }

  private Patch() {}

  /** A patch of one step, which needs no earlier bytes, and holds none of the new in memory. */
  static void writeWhole(Source source, DataOutputStream out) throws IOException {
    var counter = new DataOutputStream(OutputStream.nullOutputStream());
    source.writeTo(counter);
    out.writeInt(counter.size());
    source.writeTo(out);
    out.writeInt(0);
  }

  static void write(byte[] from, byte[] to, DataOutputStream out) throws IOException {
    var source = ByteBuffer.wrap(from);
    var target = ByteBuffer.wrap(to);
    int[] places = new int[4 * Integer.highestOneBit(1 + from.length / BLOCK_BYTES)];
    for (int at = 0; at + BLOCK_BYTES <= from.length; at += BLOCK_BYTES) {
      places[hash(source, at) & (places.length - 1)] = at;
    }
    int written = 0;
    int shift = 0;
    int left = from.length;
    for (int at = 0; at + BLOCK_BYTES <= to.length && left >= BLOCK_BYTES; ) {
      // Most changes move nothing, so the place that follows from the last run is tried first.
      int place =
          matches(source, at + shift, target, at)
              ? at + shift
              : places[hash(target, at) & (places.length - 1)];
      if (!matches(source, place, target, at)) {
        at++;
        continue;
      }
      int mismatch = Arrays.mismatch(from, place, from.length, to, at, to.length);
      int length = Math.min(left, mismatch < 0 ? to.length - at : mismatch);
      writeStep(to, written, at, length, out);
      out.writeInt(place);
      shift = place - at;
      left -= length;
      at += length;
      written = at;
    }
    writeStep(to, written, to.length, 0, out);
  }

  private static void writeStep(byte[] to, int start, int end, int copied, DataOutputStream out)
      throws IOException {
    out.writeInt(end - start);
    out.write(to, start, end - start);
    out.writeInt(copied);
  }

  private static int hash(ByteBuffer bytes, int at) {
    return (int) (((bytes.getLong(at) * MIXER + bytes.getLong(at + Long.BYTES)) * MIXER) >>> 40);
  }

  private static boolean matches(ByteBuffer source, int place, ByteBuffer target, int at) {
    return place + BLOCK_BYTES <= source.limit()
        && source.getLong(place) == target.getLong(at)
        && source.getLong(place + Long.BYTES) == target.getLong(at + Long.BYTES);
  }

  /** No patch copies more than {@code from} has in all, which bounds what a forged one can take. */
  static byte[] apply(byte[] from, DataInputStream in) throws IOException {
    var to = new ByteArrayOutputStream(from.length);
    for (int left = from.length; ; ) {
      to.write(CheckpointCodec.readBytes(in));
      int length = in.readInt();
      if (length == 0) {
        return to.toByteArray();
      }
      int place = in.readInt();
      CheckpointCodec.require(
          length > 0 && length <= left && place >= 0 && place <= from.length - length);
      to.write(from, place, length);
      left -= length;
    }
  }
}
