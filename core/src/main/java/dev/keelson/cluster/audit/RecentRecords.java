package dev.keelson.cluster.audit;

import static dev.keelson.cluster.metadata.ValueFamily.AUDIT;

import dev.keelson.cluster.metadata.Metadata;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.NavigableMap;

/** Where the newest records are kept: among the metadata's values, in the order of their ids. */
final class RecentRecords {

  private RecentRecords() {}

  /** The encoded records that follow {@code id}. The buffers' positions must not be moved. */
  static NavigableMap<String, ByteBuffer> after(long id, Metadata metadata) {
    return metadata.valuesBetween(keyOf(id), keyOf(Long.MAX_VALUE));
  }

  static NavigableMap<String, ByteBuffer> all(Metadata metadata) {
    return after(0, metadata);
  }

  static String keyOf(long id) {
    return AUDIT.key(HexFormat.of().toHexDigits(id));
  }

  static long idOf(String key) {
    return HexFormat.fromHexDigitsToLong(AUDIT.nameIn(key));
  }
}
