package dev.keelson.record;

import org.apache.kafka.common.KafkaException;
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
      var record = new SimpleRecord(new byte[64]);
      var batch = MemoryRecords.withRecords(Compression.of(type).build(), record).buffer();
      if (RecordScan.of(batch) instanceof RecordScan.Unsound(Refusal refusal)) {
        throw new KafkaException(type + ": " + refusal.message());
      }
    }
  }
}
