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

  /** Whether a cluster is where its nodes last signed. */
  enum Site {
    SAME,
    PARTLY_MOVED,
    UNPROVEN
  }

  /**
   * A bucket in which any node has signed with its address belongs to the cluster that has a node
   * up at such an address. So a node that has never signed proves nothing.
   */
  Site siteOf(Node self, List<Node> upPeers, List<Node> members) throws IOException {
    if (ofAddress(self) == Match.SAME || !hasAnyAddress()) {
      return Site.SAME;
    }
    for (Node peer : upPeers) {
      if (ofAddress(peer) == Match.SAME) {
        return hasAnyMoved(members) ? Site.PARTLY_MOVED : Site.SAME;
      }
    }
    return Site.UNPROVEN;
  }

  private boolean hasAnyAddress() throws IOException {
    for (String name : bucket.listAll(folder(), "")) {
      boolean isOfNode = name.chars().allMatch(Character::isDigit);
      Match match = isOfNode ? compare(folder() + name, FIELD_BYTES, 0) : Match.UNSIGNED;
      if (match != Match.OMITTED && match != Match.UNSIGNED) {
        return true;
      }
    }
    return false;
  }

  private boolean hasAnyMoved(List<Node> members) throws IOException {
    for (Node member : members) {
      if (ofAddress(member) == Match.OTHER) {
        return true;
      }
    }
    return false;
  }

  void sign(Node node, long process) throws IOException {
    byte[] bytes = new byte[2 * FIELD_BYTES];
    long address = addressOf(node);
    ByteBuffer.wrap(bytes).putLong(process).putLong(~process).putLong(address).putLong(~address);
    bucket.put(keyOf(node), List.of(bytes));
  }

  Match ofProcess(Node node, long process) throws IOException {
    return compare(keyOf(node), 0, process);
  }

  private Match ofAddress(Node node) throws IOException {
    return compare(keyOf(node), FIELD_BYTES, addressOf(node));
  }

  private Match compare(String key, int position, long expected) throws IOException {
    ByteBuffer found;
    try (InputStream in = bucket.get(key, 0, 2 * FIELD_BYTES)) {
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
    return folder() + node.id();
  }

  private String folder() {
    return clusterFolder + "nodes/";
  }
}
