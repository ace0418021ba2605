package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.client.ClientAccess;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuotaIT {
  @Test
  void eachUserHasOneQuotaForKafkaAndHttp(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      ClientAccess flooder = cluster.addUser("flooder", "--write scans");
      ClientAccess scanner = cluster.addUser("scanner", "--write scans");
      ClientAccess importer = cluster.addUser("importer", "--write scans");
      cluster.keelson("stream create scans");
      cluster.keelson("quota set * --publish-rate 1K");
      cluster.keelson("quota set importer --publish-rate unlimited --request-percent 200");
      assertThat(cluster.keelson("quota list"))
          .containsPattern("\\* +1KiB/s +- +-")
          .containsPattern("importer +unlimited +- +200%");

      assertThat(throttleMillisAfterPublishing(cluster, flooder)).isPositive();
      assertThat(throttleMillisAfterPublishing(cluster, importer)).isZero();

      String publish = "POST /v1/streams/scans/messages";
      assertThat(cluster.http(flooder, publish).statusCode()).isEqualTo(429);
      assertThat(cluster.http(scanner, publish).statusCode()).isEqualTo(200);
      assertThat(cluster.http(cluster.admin(), "GET /metrics").body())
          .contains("keelson_quota_debt_seconds{user=\"flooder\"}")
          .doesNotContain("{user=\"importer\"}");

      cluster.keelson("quota remove *");
      assertThat(cluster.http(flooder, publish).statusCode()).isEqualTo(200);
    }
  }

  /** The message is a quarter of an hour's worth of the default quota. */
  private static double throttleMillisAfterPublishing(SecureCluster cluster, ClientAccess user)
      throws Exception {
    Map<String, Object> settings = cluster.kafkaSettings(user);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      producer.send(new ProducerRecord<>("scans", new byte[900_000])).get();
      return producer.metrics().entrySet().stream()
          .filter(metric -> metric.getKey().name().equals("produce-throttle-time-max"))
          .mapToDouble(metric -> (Double) metric.getValue().metricValue())
          .max()
          .orElseThrow();
    }
  }
}
