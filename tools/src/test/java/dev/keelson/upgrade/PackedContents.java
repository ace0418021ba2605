package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.SecureCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Gives a {@link FolderFixture} a packed segment with an index, and with blocks of each kind: many
 * entries in one, one entry in many, and bytes that do not shrink. Its write-ahead log gets a
 * packed frame.
 */
final class PackedContents {
  private static final int HEADER_BYTES = 24;

  private PackedContents() {}

  static void write(SecureCluster cluster) throws Exception {
    cluster.keelson("stream create events --partitions 1");
    var values = new ArrayList<String>();
    for (int n = 0; n < 2_000; n++) {
      values.add("{\"parcel\":%d,\"status\":\"out for delivery\"}".formatted(n));
    }
    values.add(String.join("", values).repeat(6));
    var noise = new StringBuilder();
    new Random(1).ints(20_000, ' ', '~').forEach(noise::appendCodePoint);
    values.add(noise.toString());
    publish(cluster, values);
  }

  /** The log packs only large frames. */
  static void writeAFrame(SecureCluster cluster) throws Exception {
    publish(cluster, List.of("out for delivery ".repeat(6_000)));
  }

  private static void publish(SecureCluster cluster, List<String> values) throws Exception {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.put("batch.size", 500);
    var sent = new ArrayList<Future<RecordMetadata>>();
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      values.forEach(value -> sent.add(producer.send(new ProducerRecord<>("events", value))));
    }
    for (Future<RecordMetadata> each : sent) {
      each.get();
    }
  }

  /** It goes by the layout in docs/formats.md. */
  static void requireCompressedBlocksIn(Path folder) throws IOException {
    long savedBytes = 0;
    for (Path segment : segmentsIn(folder)) {
      var file = ByteBuffer.wrap(Files.readAllBytes(segment));
      for (int at = 0; at + HEADER_BYTES < file.limit() && file.getInt(at + 4) < 0; ) {
        int storedBytes = file.getInt(at + 20);
        savedBytes += (file.getInt(at + 16) & Integer.MAX_VALUE) - storedBytes;
        at += HEADER_BYTES + storedBytes;
      }
    }
    assertThat(savedBytes).as("bytes that packing saves").isGreaterThan(500_000);
  }

  private static List<Path> segmentsIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }
}
