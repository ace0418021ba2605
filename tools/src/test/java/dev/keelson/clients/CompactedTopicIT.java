package dev.keelson.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.local.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What stock clients make of the gaps, rewritten batches and placeholders of a compacted topic. */
class CompactedTopicIT {
  private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
  private static final TopicPartition PARCELS = new TopicPartition("parcels", 0);
  private static final long EPOCH_MILLIS = 1_700_000_000_000L;

  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf topics = new TopicsOf(cluster.bootstrapServers());

  @Test
  void javaLibrdkafkaAndHttpReadAcrossTheGaps() throws Exception {
    topics.create(
        "parcels",
        1,
        3,
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "1000",
            "delete.retention.ms",
            "0",
            // On a slow machine the last few batches get a segment of their own.
            "min.cleanable.dirty.ratio",
            "0.01"));
    for (int i = 0; i < CODECS.size(); i++) {
      publishBatch(CODECS.get(i), 3 * i);
    }
    topics.publish("parcels", List.of("gone="));
    publishLastMessage();
    assertThatThrownBy(this::publishWithoutKey).hasCauseInstanceOf(InvalidRecordException.class);
    var deletion = topics.admin.deleteRecords(Map.of(PARCELS, RecordsToDelete.beforeOffset(1)));
    assertThatThrownBy(deletion.all()::get).hasCauseInstanceOf(PolicyViolationException.class);

    TopicsOf.await(() -> topics.readAll("parcels").size() == CODECS.size() + 1, cluster::logs);

    var left = List.of("1 none", "4 gzip", "7 snappy", "10 lz4", "13 zstd", "16 last");
    assertThat(topics.readAll("parcels"))
        .map(record -> record.offset() + " " + record.key())
        .isEqualTo(left);
    assertThat(kcat("beginning").lines()).isEqualTo(left);
    assertThat(kcat("5").lines()).isEqualTo(left.subList(2, 6));
    assertThat(kcat("14").lines()).containsExactly("16 last");
    assertThat(kcat("17")).isEmpty();
    assertThat(http("from=5&limit=2")).containsSubsequence("\"offset\":7", "10", "\"next\":12");
    assertThat(http("from=17")).contains("\"messages\":[]", "\"next\":18");
    assertThat(offset(OffsetSpec.earliest())).isZero();
    assertThat(offset(OffsetSpec.maxTimestamp())).isEqualTo(13);
    assertThat(offset(OffsetSpec.latest())).isEqualTo(18);
    assertThat(offset(OffsetSpec.forTimestamp(EPOCH_MILLIS + 5))).isEqualTo(7);
    assertThat(offset(OffsetSpec.forTimestamp(EPOCH_MILLIS + 14))).isEqualTo(-1);
  }

  /** The last message never goes, but its marker does, and so the log ends with no record. */
  private void publishLastMessage() {
    try (var producer = topics.producer(Map.of("transactional.id", "last"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("parcels", 0, EPOCH_MILLIS, "last", "v"));
      producer.commitTransaction();
    }
  }

  /** Three records in one batch, of which the middle one stays. Their times go by their offsets. */
  private void publishBatch(String codec, int offset) {
    try (var producer = topics.producer(Map.of("compression.type", codec, "linger.ms", 60_000))) {
      long timeMillis = EPOCH_MILLIS + offset;
      for (String key : List.of("gone", codec, "gone")) {
        producer.send(new ProducerRecord<>("parcels", 0, timeMillis++, key, "v".repeat(200)));
      }
    }
  }

  private void publishWithoutKey() throws Exception {
    try (var producer = topics.producer(Map.of())) {
      producer.send(new ProducerRecord<>("parcels", "no key")).get();
    }
  }

  private String kcat(String from) throws Exception {
    String brokers = cluster.bootstrapServers();
    return Program.run(
        List.of("kcat", "-b", brokers, "-Cqe", "-t", "parcels", "-o", from, "-f", "%o %k\\n"),
        List.of());
  }

  private String http(String query) throws Exception {
    var uri = cluster.node(1).httpUri("/v1/streams/parcels/messages?" + query);
    return Program.run(List.of("curl", "-sS", uri.toString()), List.of());
  }

  private long offset(OffsetSpec spec) throws Exception {
    var found = topics.admin.listOffsets(Map.of(PARCELS, spec)).all().get();
    return requireNonNull(found.get(PARCELS)).offset();
  }
}
