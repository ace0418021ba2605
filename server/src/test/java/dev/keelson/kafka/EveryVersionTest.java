package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Tries every version that the listener advertises, since each encodes different fields. */
class EveryVersionTest {
  record Sample(ApiMessage request, short version) {}

  private static final Set<ApiKeys> NOT_ABOUT_TOPICS =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.DESCRIBE_CLUSTER, ApiKeys.INIT_PRODUCER_ID);

  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");

  static List<Sample> samples(TestKafkaListener node) {
    Topic topic = Objects.requireNonNull(node.cluster.metadata().topic("scans"));
    var offer = node.connect().ask(0, new ApiVersionsRequestData(), ApiVersionsResponseData.class);
    var samples = new ArrayList<Sample>();
    for (var offered : offer.apiKeys()) {
      ApiKeys api = ApiKeys.forId(offered.apiKey());
      int oldest = api == ApiKeys.PRODUCE ? 3 : offered.minVersion();
      for (int version = oldest; version <= offered.maxVersion(); version++) {
        for (ApiMessage request : SampleRequests.of(api, version, topic)) {
          samples.add(new Sample(request, (short) version));
        }
      }
    }
    return samples;
  }

  private void forEachAnswer(BiConsumer<ApiKeys, Set<Errors>> check) {
    for (Sample sample : samples(node)) {
      ApiKeys api = ApiKeys.forId(sample.request().apiKey());
      TestKafkaListener.Wire client = node.connect();
      client.send(sample.version(), sample.request());
      node.runBackground();
      node.runMillis(600);
      var bytes =
          MessageUtil.toByteBufferAccessor(client.answer(ApiMessage.class), sample.version());
      check.accept(
          api, AbstractResponse.parseResponse(api, bytes, sample.version()).errorCounts().keySet());
      client.hangUp();
    }
  }

  @Test
  void succeedsOnTheLeader() {
    forEachAnswer((api, errors) -> assertThat(errors).as(api.name).containsOnly(Errors.NONE));
  }

  @Test
  void pointsElsewhereOnAFollower() {
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 2));

    forEachAnswer(
        (api, errors) ->
            assertThat(errors).as(api.name).isSubsetOf(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER));
  }

  @Test
  void doesNothingToATopicWithoutPermission() {
    node.listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
            return true;
          }

          @Override
          public boolean allows(
              ClientContext client, AclOperation what, ResourceType type, String name) {
            return false;
          }
        });

    forEachAnswer(
        (api, errors) ->
            assertThat(errors)
                .as(api.name)
                .contains(
                    NOT_ABOUT_TOPICS.contains(api)
                        ? Errors.NONE
                        : Errors.TOPIC_AUTHORIZATION_FAILED));
    assertThat(node.memoryPartitions.publishes).isEmpty();
    assertThat(node.cluster.commands).isEmpty();
  }
}
