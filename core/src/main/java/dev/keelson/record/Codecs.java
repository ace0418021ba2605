package dev.keelson.record;

import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The compression libraries. */
public final class Codecs {
  private Codecs() {}

  /**
   * Uses each codec once. Their native code is unpacked to a file on first use, so this must be
   * called at start, and not on the loop.
   */
  public static void load() {
    for (CompressionType type : CompressionType.values()) {
      MemoryRecords.withRecords(Compression.of(type).build(), new SimpleRecord(new byte[64]))
          .records()
          .forEach(_ -> {});
    }
  }
}
