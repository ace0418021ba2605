package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.fault.FaultLayer;
import dev.keelson.fault.FaultyCpu;
import dev.keelson.http.SimHttp;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.fault.FaultyNetwork;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.FaultyDisk;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change that needs no command keeps its audit record, though every node dies as it answers. */
class RecordedChangesTest {
  private static final String STALL = "{\"stall\":true}";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster, RecordedChangesTest::unconnectedFaults);
  private final SimNode controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
  private final SimNode via = cluster.node(controller.id() % 3 + 1);
  private final SimNode third = cluster.node(via.id() % 3 + 1);

  @Test
  void reset() {
    assertThat(resetGroup()).isEqualTo(200);

    assertThat(actions()).contains("POST /v1/groups/*/reset");
    assertThat(actionsAfterACrash()).contains("POST /v1/groups/*/reset");
  }

  @Test
  void deletionOfAGroup() {
    resetGroup();
    assertThat(call("DELETE /v1/groups/dispatch", "")).isEqualTo(204);

    assertThat(actionsAfterACrash()).contains("DELETE /v1/groups/*");
  }

  @Test
  void deletionOfAGroupWithNoController() {
    Simulation five = Simulation.setup(5).seedNodes(5).start().withStream("scans");
    var httpOfFive = new SimHttp(five);
    String reset = "{\"offset\":0,\"stream\":\"scans\"}";
    httpOfFive.connect(five.node(1)).call("POST /v1/groups/dispatch/reset", reset);
    long partitionId =
        requireNonNull(five.metadata().topic(Topic.GROUPS)).partitionIds().stream()
            .max(comparingLong(id -> requireNonNull(five.leaderOf(id).leadership(id)).endOffset()))
            .orElseThrow();
    five.submit(
        new Command.Reassign(List.of(new Command.Reassignment(partitionId, List.of(5, 4, 3)))));
    five.runFor(seconds(5));
    List<SimNode> left = List.of(five.node(5), five.node(4));
    five.nodes().stream().filter(node -> !left.contains(node)).forEach(SimNode::crash);
    five.runFor(seconds(10));
    assertThat(five.currentLeaderOf(Cluster.CONTROLLER_PARTITION)).isNull();

    var answer = httpOfFive.connect(left.getFirst()).call("DELETE /v1/groups/dispatch", "");
    left.forEach(SimNode::crash);
    five.nodes().forEach(SimNode::start);
    five.runFor(seconds(20));

    assertThat(answer.status()).isEqualTo(204);
    assertThat(five.node(1).core().cluster().audit().newest(100))
        .extracting(AuditRecord::action)
        .contains("DELETE /v1/groups/*");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /v1/nodes/*/fault            | {"stall":true}
          DELETE /v1/nodes/*/fault         | ''
          PUT /v1/nodes/*/fault/network    | {"cut":true}
          DELETE /v1/nodes/*/fault/network | ''
          """)
  void faultWithNoController(String route, String body) {
    controller.crash();
    third.crash();

    assertThat(call(route.replace("*", "" + via.id()), body)).isEqualTo(204);

    assertThat(actionsAfterACrash()).contains(route);
  }

  @Test
  void faultThatIsSetThroughANodeWhoseDiskIsFrozen() {
    controller.crash();
    via.disk().freeze();

    assertThat(call("PUT /v1/nodes/" + third.id() + "/fault", STALL)).isEqualTo(204);

    assertThat(actionsAfterACrash()).contains("PUT /v1/nodes/*/fault");
  }

  @Test
  void faultThatNobodyCanRecordIsNotSetButIsLifted() {
    controller.crash();
    via.disk().freeze();

    assertThat(call("PUT /v1/nodes/" + via.id() + "/fault", STALL)).isEqualTo(503);
    assertThat(call("DELETE /v1/nodes/" + via.id() + "/fault", "")).isEqualTo(504);
  }

  private int resetGroup() {
    return call("POST /v1/groups/dispatch/reset", "{\"offset\":0,\"stream\":\"scans\"}");
  }

  private int call(String line, String body) {
    return http.connect(via).call(line, body).status();
  }

  private List<String> actionsAfterACrash() {
    cluster.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::crash);
    via.disk().thaw();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    return actions();
  }

  private List<String> actions() {
    return via.core().cluster().audit().newest(100).stream().map(AuditRecord::action).toList();
  }

  /** The node does not use these, so a fault that is set has no effect. */
  private static FaultLayer unconnectedFaults(SimNode node) {
    var nowhere =
        new Network() {
          @Override
          public void listen(Function<Connection, Handler> acceptor) {}

          @Override
          public Connection dial(Address address, Handler handler) {
            throw new UnsupportedOperationException();
          }
        };
    return new FaultLayer(
        new FaultyDisk(node.disk(), 0),
        new FaultyNetwork(node.loop(), nowhere),
        new FaultyCpu(node.loop()));
  }
}
