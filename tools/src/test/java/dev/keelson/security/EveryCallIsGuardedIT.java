package dev.keelson.security;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keelson.peer.Address;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.client.ScramClient;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Tries every call that a node advertises or documents, as each kind of intruder. */
class EveryCallIsGuardedIT {
  private static final String SECRET = "payroll";

  /** Kafka's codes for a topic, a group, the cluster and a transactional ID. */
  private static final String REFUSED = "(?s).*rrorCode=(29|30|31|53)\\b.*";

  private static final Set<ApiKeys> FOR_UNAUTHENTICATED =
      EnumSet.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE);

  /** These give nothing away, or leave out what the user may not see. */
  private static final Set<ApiKeys> FOR_ANY_USER =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.DESCRIBE_CLUSTER,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.LIST_GROUPS,
          ApiKeys.LIST_TRANSACTIONS);

  private static final Set<String> OPEN_ROUTES =
      Set.of("GET /healthz", "GET /readyz", "GET /openapi.yaml");

  private static SecureCluster cluster;
  private static Address kafka;
  private static ClientAccess neighbour;
  private static Uuid secretId;

  @BeforeAll
  static void start(@TempDir Path secrets) throws Exception {
    cluster = new SecureCluster(secrets, 1);
    kafka = cluster.nodes().node(1).kafka();
    neighbour = cluster.addUser("neighbour", "--manage own-* --group own-*");
    cluster.keelson("stream create " + SECRET);
    cluster.keelson("publish " + SECRET + " salaries");
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var offsets = Map.of(new TopicPartition(SECRET, 0), new OffsetAndMetadata(1));
      admin.alterConsumerGroupOffsets(SECRET, offsets).all().get();
      var described = admin.describeTopics(List.of(SECRET)).allTopicNames().get();
      secretId = requireNonNull(described.get(SECRET)).topicId();
    }
  }

  @AfterAll
  static void nothingWasChanged() throws Exception {
    try (var _ = cluster) {
      assertThat(cluster.read(SECRET)).containsExactly("salaries");
      assertThat(cluster.keelson("user list")).doesNotContain(SECRET);
    }
  }

  @TestFactory
  Stream<DynamicTest> noKafkaCallIsAnsweredBeforeSigningIn() throws IOException {
    return CallTables.kafkaApis(kafka, neighbour)
        .filter(served -> !FOR_UNAUTHENTICATED.contains(keyOf(served)))
        .map(
            served -> dynamicTest(keyOf(served).name, () -> unauthenticatedClientIsCutOff(served)));
  }

  private static void unauthenticatedClientIsCutOff(ApiVersion served) throws IOException {
    ApiMessage request = keyOf(served).messageType.newRequest();
    try (var fresh = new KafkaWire(kafka, neighbour);
        var halfway = new KafkaWire(kafka, neighbour);
        var refused = new KafkaWire(kafka, cluster.access("admin", "wrong"))) {
      halfway.challenge(new ScramClient(cluster.admin()).firstMessage());
      assertThat(refused.signIn().errorCode()).isNotZero();
      boolean isNextStep = keyOf(served) == ApiKeys.SASL_AUTHENTICATE;
      for (var wire : isNextStep ? List.of(fresh, refused) : List.of(fresh, halfway, refused)) {
        assertThatThrownBy(() -> wire.call(request, served.maxVersion()))
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> everyVersionOfEveryKafkaCallNeedsItsPermission() throws IOException {
    return CallTables.kafkaApis(kafka, neighbour)
        .filter(served -> !FOR_ANY_USER.contains(keyOf(served)))
        .map(served -> dynamicTest(keyOf(served).name, () -> needsPermission(served)));
  }

  private static void needsPermission(ApiVersion served) throws IOException {
    ApiKeys api = keyOf(served);
    int oldest = Math.max(served.minVersion(), api.oldestVersion());
    try (var intruder = KafkaWire.signedIn(kafka, neighbour);
        var admin = KafkaWire.signedIn(kafka, cluster.admin())) {
      for (int version : IntStream.rangeClosed(oldest, served.maxVersion()).toArray()) {
        var response =
            intruder.call(GuardedRequests.about(SECRET, secretId, api, version), version);
        if (response instanceof DescribeLogDirsResponseData folders && version < 3) {
          assertThat(folders.results()).as("version %d has no error code", version).isEmpty();
        } else {
          assertThat(response.toString()).as("version %d", version).matches(REFUSED);
        }
      }
      // It was the user that was refused, and not the form of the request.
      var control = admin.call(GuardedRequests.about("spare", Uuid.ZERO_UUID, api, oldest), oldest);
      assertThat(control.toString()).doesNotMatch(REFUSED);
    }
  }

  @Test
  void listsLeaveOutWhatTheUserMayNotSee() throws IOException {
    try (var intruder = KafkaWire.signedIn(kafka, neighbour);
        var admin = KafkaWire.signedIn(kafka, cluster.admin())) {
      for (var all :
          List.of(new ListGroupsRequestData(), new MetadataRequestData().setTopics(null))) {
        assertThat(admin.call(all, 4).toString()).contains(SECRET);
        assertThat(intruder.call(all, 4).toString()).doesNotContain(SECRET);
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> everyHttpRouteNeedsAPasswordAndItsPermission() throws IOException {
    List<String> routes =
        CallTables.httpRoutes().stream()
            .map(route -> route.replace("{name}", SECRET).replaceAll("\\{\\w+}", "1"))
            .toList();
    assertThat(routes).containsAll(OPEN_ROUTES).hasSizeGreaterThan(15);
    return routes.stream().map(route -> dynamicTest(route, () -> isGuarded(route)));
  }

  private static void isGuarded(String route) throws Exception {
    if (OPEN_ROUTES.contains(route)) {
      assertThat(cluster.http(null, route).statusCode()).isEqualTo(200);
      return;
    }
    assertThat(cluster.http(null, route).statusCode()).isEqualTo(401);
    assertThat(cluster.http(cluster.access("admin", "wrong"), route).statusCode()).isEqualTo(401);
    assertThat(cluster.http(cluster.access("nobody", "x"), route).statusCode()).isEqualTo(401);
    assertThat(cluster.http(neighbour, route).statusCode()).isEqualTo(403);
  }

  private static ApiKeys keyOf(ApiVersion served) {
    return ApiKeys.forId(served.apiKey());
  }
}
