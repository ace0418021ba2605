package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Publishes to topics whose settings say how their batches are checked and stored. */
class RecordRulesTest {
  private static final String MIRROR_MAKER = "connector-producer-MirrorSourceConnector-0";

  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire client = node.connect();

  private void createScans(String... namesAndValues) {
    var edits = new ArrayList<SettingEdit>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      edits.add(SettingEdit.set(TopicSetting.named(namesAndValues[i]), namesAndValues[i + 1]));
    }
    node.memoryPartitions.lead(
        node.cluster.addTopic("scans", 1, TopicSettings.DEFAULT.with(edits)).partitionId(0), 1);
  }

  private Errors publish(ByteBuffer batch) {
    client.send(12, produce("scans", batch));
    node.runBackground();
    return errorOf(client.answer(ProduceResponseData.class));
  }

  private ByteBuffer stored() {
    return node.memoryPartitions.publishes.getLast().batch();
  }

  private static ByteBuffer stampedAt(long timeMillis) {
    return RecordBatches.build(new SimpleRecord(timeMillis, new byte[1]));
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void everyCodecIsConvertedToTheTopics(CompressionType wanted) {
    createScans("compression.type", wanted == CompressionType.NONE ? "uncompressed" : wanted.name);
    String[] texts = {"a", "parcel ".repeat(30_000), "c"};

    for (CompressionType sent : CompressionType.values()) {
      assertThat(publish(batch(Compression.of(sent).build(), texts))).isEqualTo(Errors.NONE);

      assertThat(RecordBatches.view(stored()).compressionType()).isEqualTo(wanted);
      assertThat(RecordBatches.checkFraming(stored(), 1 << 20)).isNull();
      assertThat(RecordBatches.checkHeader(RecordBatches.view(stored()))).isNull();
      assertThat(KafkaRequests.values(MemoryRecords.readableRecords(stored())))
          .containsExactly(texts);
    }
  }

  @Test
  void convertedBatchKeepsItsProducerAndItsPlaceInTheOrder() {
    createScans("compression.type", "zstd");
    var record = new SimpleRecord(new byte[1]);
    ByteBuffer second =
        MemoryRecords.withIdempotentRecords(Compression.zstd().build(), 7, (short) 0, 1, record)
            .buffer();

    client.send(
        12,
        produce("scans", RecordBatches.buildIdempotent(7, 0, record)),
        produce("scans", second));
    node.runBackground();

    assertThat(node.memoryPartitions.publishes)
        .extracting(publish -> RecordBatches.view(publish.batch()).baseSequence())
        .containsExactly(0, 1);
  }

  @Test
  void batchThatOutgrowsTheLimitWhenConvertedIsRefused() {
    createScans("compression.type", "uncompressed");

    assertThat(publish(batch(Compression.zstd().build(), "x".repeat(2 << 20))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void onlyMirrorMakerMayPutAMessageWithNoKeyInACompactedTopic() {
    createScans("cleanup.policy", "compact");
    assertThat(publish(batch("old"))).isEqualTo(Errors.INVALID_RECORD);

    client.clientId = MIRROR_MAKER;

    assertThat(publish(batch("old"))).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "SNAPPY", "LZ4", "ZSTD"})
  void mirroredBatchThatCompressionTookOverTheLimitIsStoredUncompressed(CompressionType codec) {
    int limit = noise(CompressionType.NONE, 100_000).remaining();
    createScans("max.message.bytes", String.valueOf(limit));
    assertThat(publish(noise(codec, 100_000))).isEqualTo(Errors.MESSAGE_TOO_LARGE);

    client.clientId = MIRROR_MAKER;

    assertThat(publish(noise(codec, 100_000))).isEqualTo(Errors.NONE);
    assertThat(stored().remaining()).isEqualTo(limit);
    assertThat(publish(noise(codec, 100_001))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(publish(noise(CompressionType.NONE, 100_001))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  private static ByteBuffer noise(CompressionType codec, int bytes) {
    byte[] value = new byte[bytes];
    new Random(1).nextBytes(value);
    var record = new SimpleRecord(1_000, value);
    return RecordBatches.copy(
        MemoryRecords.withRecords(Compression.of(codec).build(), record).buffer());
  }

  @Test
  void recordThatUnpacksBeyondItsLimitIsRefused() {
    createScans("max.decompressed.message.bytes", "1000");

    assertThat(publish(batch(Compression.lz4().build(), "x".repeat(900), "y".repeat(900))))
        .isEqualTo(Errors.NONE);
    assertThat(publish(batch(Compression.lz4().build(), "x".repeat(1_100))))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void refusalNamesTheRecordThatBreaksTheRule() {
    createScans(
        "cleanup.policy",
        "compact",
        "max.decompressed.message.bytes",
        "100",
        "message.timestamp.before.max.ms",
        "1000",
        "message.timestamp.after.max.ms",
        "50");
    long nowMillis = node.loop.wallMillis();
    byte[] small = new byte[1];
    var good = new SimpleRecord(nowMillis, small, small);

    for (SimpleRecord bad :
        List.of(
            new SimpleRecord(nowMillis, small),
            new SimpleRecord(nowMillis, small, new byte[200]),
            new SimpleRecord(nowMillis - 1_001, small, small),
            new SimpleRecord(nowMillis + 51, small, small))) {
      client.send(12, produce("scans", RecordBatches.build(good, good, bad, good)));
      node.runBackground();
      var answer = KafkaRequests.only(client.answer(ProduceResponseData.class));
      assertThat(answer.recordErrors())
          .singleElement()
          .satisfies(
              named -> {
                assertThat(named.batchIndex()).isEqualTo(2);
                assertThat(named.batchIndexErrorMessage()).isEqualTo(answer.errorMessage());
              });
    }
  }

  @Test
  void timestampsOutsideTheWindowAreRefused() {
    createScans("message.timestamp.before.max.ms", "1000", "message.timestamp.after.max.ms", "50");
    long nowMillis = node.loop.wallMillis();

    assertThat(publish(stampedAt(nowMillis - 1_000))).isEqualTo(Errors.NONE);
    assertThat(publish(stampedAt(nowMillis + 50))).isEqualTo(Errors.NONE);
    assertThat(publish(stampedAt(RecordBatch.NO_TIMESTAMP))).isEqualTo(Errors.NONE);
    assertThat(publish(stampedAt(nowMillis - 1_001))).isEqualTo(Errors.INVALID_TIMESTAMP);
    assertThat(publish(stampedAt(nowMillis + 51))).isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  @Test
  void appendTimeReplacesAnyTimestampAndIsWhatASearchFinds() {
    createScans("message.timestamp.type", "LogAppendTime", "message.timestamp.before.max.ms", "1");
    long nowMillis = node.loop.wallMillis();

    assertThat(publish(stampedAt(5))).isEqualTo(Errors.NONE);

    assertThat(RecordBatches.view(stored()).timestampType())
        .isEqualTo(TimestampType.LOG_APPEND_TIME);
    client.send(7, KafkaRequests.listOffsets("scans", nowMillis));
    node.runBackground();
    assertThat(
            client
                .answer(ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .timestamp())
        .isEqualTo(nowMillis);
  }
}
