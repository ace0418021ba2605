package dev.keelson.cluster.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Node;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The small object that each node keeps rewriting: its process's random id, and a hash of its
 * address. Each is followed by its complement. Every method blocks.
 */
record Signatures(Bucket bucket, String clusterFolder) {
  private static final int FIELD_BYTES = 2 * Long.BYTES;

  /** How a field compares with what is expected. A damaged one is unknown. */
  enum Match {
    SAME,
    OTHER,
    UNKNOWN,
    /** The signature ends before the field: 0.4.0 writes no address. */
    OMITTED,
    UNSIGNED
  }

  void sign(Node node, long process) throws IOException {
    byte[] bytes = new byte[2 * FIELD_BYTES];
    long address = addressOf(node);
    ByteBuffer.wrap(bytes).putLong(process).putLong(~process).putLong(address).putLong(~address);
    bucket.put(keyOf(node), List.of(bytes));
  }

  Match ofProcess(Node node, long process) throws IOException {
    return compare(node, 0, process);
  }

  Match ofAddress(Node node) throws IOException {
    return compare(node, FIELD_BYTES, addressOf(node));
  }

  private Match compare(Node node, int position, long expected) throws IOException {
    ByteBuffer found;
    try (InputStream in = bucket.get(keyOf(node), 0, 2 * FIELD_BYTES)) {
      found = ByteBuffer.wrap(in.readNBytes(2 * FIELD_BYTES));
    } catch (Bucket.BadObjectException _) {
      return Match.UNSIGNED;
    }
    if (position > 0 && found.remaining() == position) {
      return Match.OMITTED;
    } else if (found.remaining() < position + FIELD_BYTES
        || found.getLong(position) != ~found.getLong(position + Long.BYTES)) {
      return Match.UNKNOWN;
    }
    return found.getLong(position) == expected ? Match.SAME : Match.OTHER;
  }

  private static long addressOf(Node node) {
    return Hash.of(node.peer().toString());
  }

  private String keyOf(Node node) {
    return clusterFolder + "nodes/" + node.id();
  }
}
