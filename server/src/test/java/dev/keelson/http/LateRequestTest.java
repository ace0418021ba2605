package dev.keelson.http;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.socket.ClientProbe;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateRequestTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void changeWhoseClientHasGoneIsNotMadeWhenTheNodeReturns() {
    cluster.cutOff(List.of(cluster.node(3)));
    cluster.runFor(seconds(1));
    SimHttpClient client = http.connect(cluster.node(3));
    client.send(SimHttpClient.request("PATCH /v1/streams/scans", "{\"retentionMillis\":1000}"));
    cluster.runFor(seconds(2));
    client.hangUp();

    cluster.network().heal();
    cluster.runFor(seconds(10));

    assertThat(requireNonNull(cluster.metadata().topic("scans")).settings().retentionMillis())
        .isNotEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changeWaitsForTheEndOfItsConnectionThatMayBeARoundTripBehind(boolean wasGivenUp) {
    var client =
        new SimHttpClient(
            cluster,
            cluster.node(1).loop(),
            http.listenerOf(cluster.node(1)),
            HttpAuthorizer.OPEN,
            channel -> channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(50)));
    client.send(SimHttpClient.request("PATCH /v1/streams/scans", "{\"retentionMillis\":1000}"));
    cluster.runFor(millis(50));
    if (wasGivenUp) {
      client.hangUp();
    }
    cluster.runFor(seconds(2));

    long retention = requireNonNull(cluster.metadata().topic("scans")).settings().retentionMillis();
    assertThat(retention != 1_000).isEqualTo(wasGivenUp);
  }

  /** The device gave the first attempt up, and got its 200 elsewhere before the stream went. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void latePublishTakesNoNumberInAStreamThatWasMadeAgain(int sequence) {
    assertThat(publishLate(sequence, SimHttpClient::hangUp).text("/duplicate")).isEqualTo("false");
    assertThat(cluster.readAll("scans")).hasSize(sequence + 1).containsOnly("new");
  }

  @Test
  void numberThatALatePublishTookThroughAProxyIsRefusedToTheNewMessage() {
    ReceivedResponse answer = publishLate(0, _ -> {});

    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.text("/next")).isEqualTo("1");
    assertThat(http.connect(cluster.node(2)).send(scan(1, "new")).answer().status()).isEqualTo(200);
    assertThat(cluster.readAll("scans")).containsExactly("old", "new");
  }

  /** Returns the answer to the new message that has the late one's number. */
  private ReceivedResponse publishLate(int sequence, Consumer<SimHttpClient> aRoundTripLater) {
    var late =
        new SimHttpClient(
            cluster,
            cluster.node(1).loop(),
            http.listenerOf(cluster.node(1)),
            HttpAuthorizer.OPEN,
            channel -> channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(50)));
    for (int i = 0; i < sequence; i++) {
      assertThat(late.send(scan(i, "old")).answer().status()).isEqualTo(200);
    }
    SimHttpClient device = http.connect(cluster.node(2));
    assertThat(device.send(scan(sequence, "old")).answer().status()).isEqualTo(200);
    assertThat(device.call("DELETE /v1/streams/scans", "").status()).isEqualTo(204);
    cluster.withStream("scans").runFor(seconds(1));
    assertThat(device.send(scan(sequence + 1, "new")).answer().text("/expected")).isEqualTo("0");
    for (int i = 0; i < sequence; i++) {
      assertThat(device.send(scan(i, "new")).answer().status()).isEqualTo(200);
    }

    late.send(scan(sequence, "old"));
    cluster.runFor(millis(50));
    aRoundTripLater.accept(late);
    cluster.runFor(seconds(1));

    return device.send(scan(sequence, "new")).answer();
  }

  @Test
  void onlyTheFirstNumberedPublishOfAConnectionWaits() {
    var device =
        new SimHttpClient(
            cluster,
            cluster.node(1).loop(),
            http.listenerOf(cluster.node(1)),
            HttpAuthorizer.OPEN,
            channel -> channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(200)));
    assertThat(device.send(scan(0, "a")).answer().status()).isEqualTo(200);
    cluster.runFor(seconds(10));

    device.send(scan(1, "b"));
    cluster.runFor(millis(200));

    assertThat(device.received()).contains("\"offset\":1");
  }

  private static String scan(int sequence, String text) {
    return SimHttpClient.request(
        "POST /v1/streams/scans/messages", text, "Producer-Id: scanner-7", "Sequence: " + sequence);
  }

  /** The node has read the request, but has yet to be told that the connection has ended. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryIsNotBegunForAClientThatHasGone(boolean hasGone) {
    var socket = new AtomicReference<Channel>();
    var hasBegun = new AtomicBoolean();
    // A route asks for its user's rights only once it acts for that user.
    var admitted = new HttpAuthorizer.Admitted("eve", _ -> !hasBegun.getAndSet(true));
    HttpAuthorizer authorizer =
        (_, _, done) -> {
          if (hasGone) {
            requireNonNull(socket.get()).close();
          }
          done.accept(admitted);
        };
    SimNode node = cluster.node(1);
    new SimHttpClient(cluster, node.loop(), http.listenerOf(node), authorizer, socket::set)
        .send(SimHttpClient.request("POST /v1/recovery?plan=1", ""));
    cluster.runFor(seconds(1));

    assertThat(hasBegun.get()).isEqualTo(!hasGone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /v1/status", "GET /v1/streams/scans"})
  void readIsAuthorizedAgainWhenItIsAnswered(String line) {
    var isAllowed = new AtomicBoolean(true);
    SimHttpClient client =
        http.connect(
            cluster.node(1),
            (_, _, done) ->
                done.accept(new HttpAuthorizer.Admitted("eve", _ -> true, isAllowed::get)));
    cluster.node(2).pause();
    cluster.node(3).pause();
    cluster.node(1).loop().execute(() -> cluster.after(micros(100), () -> isAllowed.set(false)));

    assertThat(client.call(line, "").status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /v1/streams/scans/messages", "PATCH /v1/streams/scans"})
  void requestIsAuthorizedAgainOnceItsBodyHasCome(String line) {
    var isAllowed = new AtomicBoolean(true);
    SimHttpClient client =
        http.connect(
            cluster.node(1),
            (_, _, done) ->
                done.accept(new HttpAuthorizer.Admitted("eve", _ -> true, isAllowed::get)));
    String request = SimHttpClient.request(line, "{}");
    client.send(request.substring(0, request.length() - 1));
    cluster.runFor(seconds(5));

    isAllowed.set(false);

    assertThat(client.send("}").answer().status()).isEqualTo(403);
    assertThat(cluster.readAll("scans")).isEmpty();
  }
}
