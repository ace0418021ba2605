package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Route;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Clients of every route hang up at every stage, whatever their requests are waiting for. A step
 * that throws outside {@link Exchange#attempt} stops the node, and so fails the simulation.
 */
@Tag("long")
class HangUpTest {
  /** What keeps requests waiting. */
  enum Wait {
    NOTHING,
    SIGN_IN,
    UNKNOWN_STREAM,
    FROZEN_DISKS,
    SILENT_PEERS,
    MEMORY,
    UNREAD_ANSWERS,
    DELETION
  }

  private static final long LATEST_NANOS = seconds(6);

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  @ParameterizedTest
  @EnumSource
  void noNodeStopsAndNothingIsKept(Wait wait) {
    cluster.publish("scans", "first");
    cluster.runFor(millis(100));
    List<SimNode> entrances =
        List.of(cluster.leaderOf("scans"), cluster.followersOf("scans").getFirst());
    Runnable endWait = begin(wait, entrances);

    for (SimNode node : entrances) {
      for (String request : requests(node, wait)) {
        for (long nanos = 0; nanos < LATEST_NANOS; nanos = 2 * nanos + 20_000) {
          SimHttpClient client =
              http.connect(node, wait == Wait.SIGN_IN ? slowGate() : HttpAuthorizer.OPEN);
          if (wait == Wait.UNREAD_ANSWERS) {
            client.stopReading();
          }
          cluster.after(nanos, client.send(request)::hangUp);
        }
      }
    }
    cluster.runFor(LATEST_NANOS);
    endWait.run();
    cluster.runFor(seconds(40));

    for (SimNode node : entrances) {
      assertThat(node.isRunning()).isTrue();
      assertThat(http.metric(node, "http_connections")).as("the one that asks").isOne();
      assertThat(http.metric(node, "buffer_used_bytes{buffer=\"http_requests\"}")).isZero();
      assertThat(http.metric(node, "buffer_used_bytes{buffer=\"http_responses\"}")).isZero();
    }
  }

  /** Returns what ends the wait. */
  private Runnable begin(Wait wait, List<SimNode> entrances) {
    return switch (wait) {
      case FROZEN_DISKS -> {
        cluster.nodes().forEach(node -> node.disk().freeze());
        yield () -> cluster.nodes().forEach(node -> node.disk().thaw());
      }
      case SILENT_PEERS -> {
        // Each node in turn, so that each has requests on their way to a node that is paused.
        entrances.getFirst().pause();
        cluster.after(seconds(1), entrances.getFirst()::resume);
        cluster.after(seconds(1), entrances.getLast()::pause);
        yield entrances.getLast()::resume;
      }
      case MEMORY -> {
        MemoryAccount.Share other = http.heap.share(0);
        http.heap.setLendableBytes(0);
        other.charge(1);
        yield () -> http.heap.setLendableBytes(Integer.MAX_VALUE);
      }
      default -> () -> {};
    };
  }

  private HttpAuthorizer slowGate() {
    return (_, _, done) ->
        cluster.after(millis(50), () -> done.accept(new HttpAuthorizer.Admitted("slow")));
  }

  private List<String> requests(SimNode node, Wait wait) {
    var requests = new ArrayList<String>();
    String stream = wait == Wait.UNKNOWN_STREAM ? "missing" : "scans";
    for (Route route : http.listenerOf(node).routes()) {
      String path = String.join("/", route.path());
      String line = route.method() + " " + path.replace("nodes/*", "nodes/9").replace("*", stream);
      if (route.carriesMessages()) {
        String body = path.endsWith("batches") ? "{\"messages\":[{\"value\":\"%s\"}]}" : "%s";
        for (String value : List.of("a", "x".repeat(wait == Wait.MEMORY ? 70_000 : 9_000))) {
          String whole = SimHttpClient.request(line, body.formatted(value));
          requests.addAll(List.of(whole, whole.substring(0, whole.length() - 1)));
        }
        requests.add(
            SimHttpClient.request(line, body.formatted("a"), "Producer-Id: p", "Sequence: 0"));
      } else if (path.endsWith("messages")) {
        for (String query : List.of("", "?from=0", "?from=end&wait=5")) {
          requests.add(SimHttpClient.request(line + query, ""));
          requests.add(SimHttpClient.request(line + query, "", "Accept: text/event-stream"));
        }
      } else if (line.equals("DELETE /v1/streams/scans") && wait != Wait.DELETION) {
        requests.add(SimHttpClient.request("DELETE /v1/streams/new", ""));
      } else if (line.startsWith("PUT /v1/streams")) {
        requests.add(SimHttpClient.request("PUT /v1/streams/new", "{}"));
        requests.add(SimHttpClient.request("PUT /v1/streams/scans", "{}"));
      } else if (!path.startsWith("/console")) {
        String body = line.startsWith("PATCH") ? "{\"retentionMillis\":86400000}" : "";
        requests.add(
            SimHttpClient.request(line + (path.endsWith("recovery") ? "?plan=0" : ""), body));
      }
    }
    return requests;
  }
}
