package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user who may do nothing, against one who may read and write. */
class UserSharesTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final TestKafkaListener node = new TestKafkaListener(LIMIT_BYTES);
  private String signingIn = "";

  UserSharesTest() {
    node.lead("scans", 300).forEach(partition -> partition.save(KafkaRequests.batch("a")));
    node.listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
            if (client.user().isEmpty()) {
              client.signIn(signingIn);
            }
            return true;
          }

          @Override
          public boolean allows(
              ClientContext client, AclOperation what, ResourceType type, String name) {
            return !client.user().equals("nobody");
          }
        });
  }

  private TestKafkaListener.Wire connectAs(String user) {
    signingIn = user;
    TestKafkaListener.Wire client = node.connect();
    client.ask(0, new ApiVersionsRequestData(), ApiVersionsResponseData.class);
    return client;
  }

  @ParameterizedTest
  @ValueSource(strings = {"nobody", "greedy"})
  void idleFetchSessionsLeaveRoomForAnotherUsers(String hog) {
    for (int partitions : new int[] {300, 64, 8}) {
      TestKafkaListener.Wire idler;
      do {
        idler = connectAs(hog);
        idler.send(12, KafkaRequests.fetch("scans", new long[partitions]).setMaxWaitMs(0));
        node.runMillis(10);
      } while (idler.isOpen());
    }

    TestKafkaListener.Wire consumer = connectAs("dispatch");
    consumer.send(12, KafkaRequests.fetch("scans", new long[300]));
    node.runMillis(100);

    assertThat(consumer.isOpen()).isTrue();
    assertThat(consumer.answer(FetchResponseData.class).responses().getFirst().partitions())
        .hasSize(300);
  }

  @Test
  void stalledRequestsDoNotKeepAnotherUsersPublishWaiting() {
    byte[] start = ByteBuffer.allocate(50_000).putInt(200_000).array();
    IntStream.range(0, 110).forEach(_ -> connectAs("nobody").sendBytes(start));
    node.runMillis(10);
    TestKafkaListener.Wire producer = connectAs("scanner");
    byte[] frame =
        producer.expect(
            KafkaRequests.produce("scans", KafkaRequests.batch("x".repeat(100_000))), 12);

    producer.sendBytes(Arrays.copyOf(frame, 2_000));
    producer.sendBytes(Arrays.copyOfRange(frame, 2_000, frame.length));
    node.runMillis(5);
    producer.pump();

    assertThat(KafkaRequests.errorOf(producer.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void unreadAnswersDoNotKeepAnotherUsersLargeBatchWaitingForLong() {
    node.lead("films").save(KafkaRequests.batch("x".repeat(2_000_000)));
    for (int i = 0; i < 20; i++) {
      TestKafkaListener.Wire idler = connectAs("greedy");
      idler.stopReading();
      idler.send(12, KafkaRequests.fetch("films", 0).setMaxWaitMs(300_000));
    }
    node.runMillis(10);

    TestKafkaListener.Wire consumer = connectAs("dispatch");
    consumer.send(12, KafkaRequests.fetch("films", 0).setMaxWaitMs(300_000));
    node.runMillis(10_000);

    var topic = consumer.answer(FetchResponseData.class).responses().getFirst();
    assertThat(topic.partitions().getFirst().records().sizeInBytes()).isGreaterThan(2_000_000);
  }

  @Test
  void shortChangesToLongSettingsAreSpacedOut() {
    var setting = TopicSetting.LEADER_REPLICATION_THROTTLED_REPLICAS;
    var settings = TopicSettings.DEFAULT.with(List.of(SettingEdit.set(setting, "1".repeat(4_000))));
    var request = new IncrementalAlterConfigsRequestData().setValidateOnly(true);
    for (int i = 0; i < 100; i++) {
      node.cluster.addTopic("own-" + i, 1, settings);
      var resource = new AlterConfigsResource().setResourceType(ConfigResource.Type.TOPIC.id());
      request.resources().add(resource.setResourceName("own-" + i));
    }
    var waitsForATopic = request.duplicate();
    var missing = new AlterConfigsResource().setResourceType(ConfigResource.Type.TOPIC.id());
    waitsForATopic.resources().add(missing.setResourceName("missing"));
    node.cluster.checked = false;
    connectAs("greedy").send(0, waitsForATopic);
    TestKafkaListener.Wire tenant = connectAs("greedy");

    tenant.send(0, request);
    node.runMillis(100);
    assertThat(tenant.hasAnswer()).isFalse();
    node.runMillis(1_000);
    assertThat(tenant.hasAnswer()).isTrue();
  }

  @Test
  void requestThatAsksForNothingIsNotRecordedAsDone() {
    var request = new DeleteRecordsRequestData();
    request.topics().add(new DeleteRecordsRequestData.DeleteRecordsTopic().setName("scans"));

    connectAs("nobody").ask(2, request, DeleteRecordsResponseData.class);

    assertThat(node.cluster.reported)
        .extracting(AuditRecord.Item::result)
        .containsExactly(AuditRecord.Result.REFUSED);
  }

  @Test
  void noRequestOfAUserWhoMayDoNothingIsRecordedAsDone() {
    for (ApiKeys api : ApiKeys.brokerApis()) {
      for (short version : api.allVersions()) {
        for (String list : HostileRequests.listsOf(api, version)) {
          var requests =
              new HostileRequests(api, version, list, HostileRequests.Keys.EQUAL, Uuid.ONE_UUID, 0);
          connectAs("nobody").sendBytes(requests.frame(0));
          connectAs("nobody").sendBytes(requests.frame(1));
        }
      }
      node.runMillis(1_000);

      assertThat(node.cluster.reported)
          .as(api.name)
          .noneMatch(item -> item.result() == AuditRecord.Result.DONE);
    }
    assertThat(node.cluster.reported).hasSizeGreaterThan(100);
  }

  @Test
  void deletionWhoseRecordHasNoRoomIsRefused() {
    node.cluster.auditHasRoom = false;

    var answer = connectAs("admin").ask(2, deletionFrom("scans"), DeleteRecordsResponseData.class);

    assertThat(answer.topics().find("scans").partitions().find(0).errorCode())
        .isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED.code());
  }

  @Test
  void deletionFromATopicThatArrivesWhileItWaitsIsNotMadeWithNoRecord() {
    node.cluster.checked = false;
    TestKafkaListener.Wire admin = connectAs("admin");
    admin.send(2, deletionFrom("late"));
    node.runMillis(1);

    node.lead("late").save(KafkaRequests.batch("a"));
    node.runMillis(1_000);

    var answer = admin.answer(DeleteRecordsResponseData.class);
    assertThat(answer.topics().find("late").partitions().find(0).errorCode())
        .isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED.code());
  }

  private static DeleteRecordsRequestData deletionFrom(String topic) {
    var partition = new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(1);
    var request = new DeleteRecordsRequestData();
    request
        .topics()
        .add(
            new DeleteRecordsRequestData.DeleteRecordsTopic()
                .setName(topic)
                .setPartitions(List.of(partition)));
    return request;
  }
}
