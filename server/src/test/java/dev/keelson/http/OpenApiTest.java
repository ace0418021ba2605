package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Route;
import dev.keelson.partition.NodeEvent;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Holds the API's description to the routes. */
class OpenApiTest {
  private final Simulation cluster = Simulation.ofNodes(1);
  private final SimHttp http = new SimHttp(cluster);
  private final String file = http.connect(cluster.node(1)).get("/openapi.yaml").body();

  @Test
  void everyRouteIsDescribedWithThePermissionThatItNeeds() {
    List<String> served =
        http.listenerOf(cluster.node(1)).routes().stream()
            .map(route -> route.method() + " " + String.join("/", route.path()) + needs(route))
            .filter(route -> !route.matches("GET /(console/\\S+)? needs DESCRIBE on the cluster"))
            .toList();

    assertThat(described()).containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyKindOfProblemIsListed() {
    for (Problem.Kind kind : Problem.Kind.values()) {
      assertThat(file).contains("- " + kind.type() + "\n");
    }
  }

  @Test
  void everyKindOfEventIsListedAndIsWordedByTheConsole() {
    String timeline = http.connect(cluster.node(1)).get("/console/timeline.js").body();

    for (NodeEvent.Kind kind : NodeEvent.Kind.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      assertThat(file).containsPattern("[\\[ ]" + name + "[,\\]]");
      assertThat(timeline).contains("\n  " + name + ": [");
    }
  }

  private static String needs(Route route) {
    return " needs " + text(route.needs().apply("name"));
  }

  private static String text(Permission permission) {
    return switch (permission) {
      case Permission.None() -> "nothing";
      case Permission.OnCluster(var operation) -> operation + " on the cluster";
      case Permission.OnStream(var operation, String _) -> operation + " on the stream";
      case Permission.OnGroup(var operation, String _) -> operation + " on the group";
      case Permission.Either(var first, var second) -> text(first) + " or " + text(second);
    };
  }

  private List<String> described() {
    var operations = new ArrayList<String>();
    String path = "";
    String method = "";
    for (String line : file.lines().toList()) {
      String key = line.strip().replaceFirst(":.*", "");
      if (line.startsWith("  /")) {
        path = key.replaceAll("\\{\\w+}", "*");
      } else if (line.matches("    (get|put|post|patch|delete):")) {
        method = key.toUpperCase(Locale.ROOT);
      } else if (key.equals("x-needs")) {
        operations.add(method + " " + path + " needs " + line.replaceFirst(".*: ", ""));
      }
    }
    return operations;
  }
}
