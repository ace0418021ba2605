package dev.keelson.security;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.access.Claim;
import dev.keelson.access.Credential;
import dev.keelson.access.Rights;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.SimHttp;
import dev.keelson.kafka.KafkaListener;
import dev.keelson.kafka.SimKafka;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.security.AccountWorker;
import dev.keelson.kafka.security.SaslAuthorizer;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is cut off still takes clients if it leads a stream of one replica. */
class MissedGrantTest {
  private static final String READ = "/v1/streams/lone/messages?from=0&wait=0";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
  private final SimNode node = cluster.node(controller.id() % 3 + 1);
  private final SignIn signIn = SimSignIn.on(node);
  private byte[] lastAnswer = {};

  /** Only a refusal on a node that is cut off may wait for the controller, for two seconds. */
  private boolean mayWait;

  @BeforeEach
  void addAnn() {
    addUser("ann");
    cluster.runFor(seconds(5));
  }

  @Test
  void refusalsAreFinalOnlyWhileTheControllerIsHeard() {
    assertThat(get(READ, "bob")).isEqualTo(401);
    assertThat(get(READ, "ann")).isEqualTo(403);

    cutOff();
    addUser("bob");

    assertThat(get(READ, "bob")).isEqualTo(503);
    assertThat(get(READ, "ann")).isEqualTo(503);
    assertThat(get("/v1/node", "admin")).isEqualTo(200);

    cluster.network().heal();
    cluster.runFor(seconds(10));

    assertThat(get(READ, "bob")).isEqualTo(403);
    assertThat(get(READ, "eve")).isEqualTo(401);
  }

  @Test
  @KnownBug(id = "J38", failsWith = "after the restart")
  void nodeWhoseProcessRestartsLetsUsersInThoughTheControllerIsDown() {
    cluster.nodes().stream().filter(other -> !other.equals(node)).forEach(SimNode::crash);
    cluster.runFor(seconds(10));
    assertThat(signIn.accounts().areConfirmed()).isTrue();

    node.restart();
    cluster.runFor(seconds(30));

    assertThat(SimSignIn.on(node).accounts().areConfirmed()).as("after the restart").isTrue();
  }

  @Test
  void nodeThatWakesFromAPauseRefusesNobodyUntilItHasCaughtUp() {
    for (String user : List.of("bob", "cy", "di")) {
      node.pause();
      addUser(user);
      cluster.runFor(millis(1_500));
      node.resume();

      assertThat(get(READ, user)).isIn(403, 503);
      cluster.runFor(seconds(4));
      assertThat(get(READ, user)).isEqualTo(403);
    }
  }

  @Test
  void onlyNodeOfAClusterRefusesAWrongPasswordRightAfterAPause() {
    Simulation small = Simulation.ofNodes(1).awaitReady();
    SimNode only = small.node(1);
    var client = new SimHttp(small).connect(only, SimSignIn.overHttpOn(only));
    only.pause();
    small.runFor(seconds(2));
    only.resume();

    assertThat(client.get(READ, authorization("bob")).status()).isEqualTo(401);
  }

  @Test
  void userWhoWasAddedAMomentAfterACutIsNotRefused() {
    addLoneStream();
    cluster.cutOff(List.of(node));
    addUser("bob");

    assertThat(get(READ, "bob")).isEqualTo(503);
  }

  @Test
  void signInThatFailsLosesItsConnectionAndIsNotRefused() {
    addLoneStream();
    KafkaListener listener = listener();
    SaslAuthorizer.install(
        listener, node.core().cluster(), signIn, new AccountWorker(Runnable::run));
    var handshake = new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256");
    var claim = new SaslAuthenticateRequestData().setAuthBytes("nonsense".getBytes(UTF_8));
    assertThat(answersTo(listener, 1, handshake, claim)).isEqualTo(2);

    cutOff();

    assertThat(answersTo(listener, 1, handshake, claim)).isEqualTo(1);
  }

  @Test
  void withNoControllerNeitherMetadataNorFetchIsDenied() {
    addLoneStream();
    KafkaListener listener = listenerThatAllowsOnlyLone();
    var topic = new FetchRequestData.FetchTopic().setTopic("scans");
    topic.setPartitions(List.of(new FetchRequestData.FetchPartition()));
    var fetch = new FetchRequestData().setTopics(List.of(topic));
    assertThat(answersTo(listener, 11, metadata("scans"), fetch)).isEqualTo(2);

    cutOff();
    standStill();

    assertThat(errorOfMetadata(listener, "scans")).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(answersTo(listener, 11, fetch)).isZero();
    mayWait = false;
    assertThat(errorOfMetadata(listener, "lone")).isEqualTo(Errors.NONE);
  }

  @Test
  void publishWhoseRightIsInDoubtKeepsItsConnection() {
    addLoneStream();
    KafkaListener listener = listenerThatAllowsOnlyLone();
    var topic = new ProduceRequestData.TopicProduceData().setName("scans");
    topic.setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()));
    var publish = new ProduceRequestData().setAcks((short) -1);
    publish.topicData().add(topic);
    cutOff();
    standStill();

    assertThat(answersTo(listener, 11, publish)).isOne();
    assertThat(new String(lastAnswer, UTF_8)).contains("may have missed a grant");
  }

  @Test
  void connectionWhoseCredentialIsGoneGetsNeitherARefusalNorAShortList() {
    Credential known = signIn.accounts().credentials("ann").getFirst();
    KafkaListener listener =
        listenerThatAllows(signIn.accounts().identify(Claim.ofPassword("ann", known)));
    assertThat(errorOfMetadata(listener, "scans")).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

    addUser("ann"); // With another salt.

    assertThat(answersTo(listener, 11, metadata("scans"))).isZero();
    assertThat(answersTo(listener, 11, new MetadataRequestData().setTopics(null))).isZero();
  }

  @Test
  void doubtEndsOnceTheControllerIsBack() {
    addLoneStream();
    KafkaListener listener = listenerThatAllowsOnlyLone();
    cutOff();
    assertThat(get(READ, "ann")).isEqualTo(503);
    cluster.network().heal();
    cluster.runFor(seconds(4));

    assertThat(get(READ, "ann")).isEqualTo(403);
    assertThat(errorOfMetadata(listener, "scans")).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
  }

  @Test
  void nodeThatKeepsPausingWhileCutOffRefusesNoRight() {
    addLoneStream();
    cutOff();
    for (int pause = 0; pause < 3; pause++) {
      cluster.runFor(millis(2_500));
      standStill();
    }

    assertThat(get(READ, "ann")).isEqualTo(503);
  }

  @Test
  void nodeThatWakesFromALongPauseWhileCutOffRefusesNoRight() {
    addLoneStream();
    cutOff();
    standStill();
    cluster.runFor(seconds(4));
    node.pause();
    cluster.runFor(seconds(4));
    node.resume();

    assertThat(get(READ, "ann")).isEqualTo(503);
  }

  /** The node sees the same as if the other two had died. */
  @Test
  void nodeThatGoesOnServingWhileCutOffDoesNotRefuseANewRight() {
    addLoneStream();
    cutOff();
    letRead("ann");

    assertThat(get(READ, "ann")).isIn(200, 503);
  }

  @Test
  void nodeThatGoesOnServingWhileCutOffDoesNotRefuseAKafkaClientANewRight() {
    addLoneStream();
    KafkaListener listener =
        listenerThatAllows(
            signIn
                .accounts()
                .identify(
                    Claim.ofPassword("ann", signIn.accounts().credentials("ann").getFirst())));
    cutOff();
    letRead("ann");

    assertThat(errorOfMetadata(listener, "lone")).isIn(Errors.NONE, Errors.LEADER_NOT_AVAILABLE);
  }

  private void letRead(String user) {
    var lone = new ResourcePattern(ResourceType.TOPIC, "lone", PatternType.LITERAL);
    var read =
        new AccessControlEntry("User:" + user, "*", AclOperation.READ, AclPermissionType.ALLOW);
    cluster.submit(controller, StoredAccounts.put(new AclBinding(lone, read)));
    cluster.runFor(seconds(5));
  }

  private void addLoneStream() {
    var here = List.of(List.of(node.id()));
    cluster.withTopics(List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, here)));
    cluster.runFor(seconds(5));
  }

  private void standStill() {
    node.pause();
    cluster.runFor(millis(1_500));
    node.resume();
  }

  private static MetadataRequestData metadata(String topic) {
    return new MetadataRequestData()
        .setIncludeTopicAuthorizedOperations(true)
        .setTopics(List.of(new MetadataRequestTopic().setName(topic)));
  }

  private void cutOff() {
    mayWait = true;
    cluster.cutOff(List.of(node));
    cluster.runFor(seconds(4));
  }

  private void addUser(String name) {
    var password = Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "secret");
    cluster.submit(controller, StoredAccounts.put(name, password));
  }

  private int get(String path, String user) {
    return http.connect(node, SimSignIn.overHttpOn(node)).get(path, authorization(user)).status();
  }

  private static String authorization(String user) {
    return "Authorization: Basic "
        + Base64.getEncoder().encodeToString((user + ":secret").getBytes(UTF_8));
  }

  private Errors errorOfMetadata(KafkaListener listener, String topic) {
    assertThat(answersTo(listener, 11, metadata(topic))).isOne();
    var in = new ByteBufferAccessor(ByteBuffer.wrap(lastAnswer).position(4));
    assertThat(new ResponseHeaderData(in, (short) 1).correlationId()).isOne();
    return Errors.forCode(
        new MetadataResponseData(in, (short) 11).topics().find(topic).errorCode());
  }

  private KafkaListener listenerThatAllowsOnlyLone() {
    return listenerThatAllows(
        (operation, _, name) -> name.equals("lone") && operation == AclOperation.DESCRIBE);
  }

  private KafkaListener listenerThatAllows(Rights rights) {
    KafkaListener listener = listener();
    listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
            return true;
          }

          @Override
          public boolean allows(
              ClientContext client, AclOperation operation, ResourceType type, String name) {
            return rights.allow(operation, type, name);
          }

          @Override
          public Rights rightsOf(ClientContext client) {
            return rights;
          }
        });
    return listener;
  }

  private KafkaListener listener() {
    return SimKafka.listenerOn(node);
  }

  /** Sends the requests in turn on a new connection, and counts those that are answered. */
  private int answersTo(KafkaListener listener, int version, ApiMessage... requests) {
    var channel = new EmbeddedChannel();
    node.loop().execute(() -> listener.serve(channel));
    int answers = 0;
    for (ApiMessage request : requests) {
      var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 1);
      ByteBuffer body =
          RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
      var frame = Unpooled.buffer().writeInt(body.remaining()).writeBytes(body);
      node.loop().execute(() -> channel.writeInbound(frame));
      cluster.runFor(millis(mayWait ? 2_500 : 500));
      if (channel.outboundMessages().peek() instanceof ByteBuf answer) {
        lastAnswer = ByteBufUtil.getBytes(answer);
      }
      if (channel.releaseOutbound()) {
        answers++;
      } else {
        assertThat(channel.isOpen()).as("a connection that gets no answer is closed").isFalse();
      }
    }
    return answers;
  }
}
