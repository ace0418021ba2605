package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Route;
import dev.keelson.partition.NodeEvent;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;

/** Holds the API's description to the routes. */
class OpenApiTest {
  private final Simulation cluster = Simulation.ofNodes(1);
  private final SimHttp http = new SimHttp(cluster);
  private final String file = http.connect(cluster.node(1)).get("/openapi.yaml").body();

  @Test
  void everyRouteIsDescribedWithThePermissionThatItNeeds() {
    List<String> served =
        http.listenerOf(cluster.node(1)).routes().stream()
            .map(route -> lineOf(route) + needs(route))
            .filter(route -> !route.matches("GET /(console/\\S+)? needs DESCRIBE on the cluster"))
            .toList();

    assertThat(described()).containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyRouteTakesTheParametersThatAreDescribed() {
    Map<String, Set<String>> served = new TreeMap<>();
    for (Route route : http.listenerOf(cluster.node(1)).routes()) {
      if (!route.parameters().isEmpty()) {
        served.put(lineOf(route), Set.copyOf(route.parameters()));
      }
    }

    assertThat(describedParameters()).isEqualTo(served);
  }

  @Test
  void everyRouteRefusesAnUnknownParameterAndNamesItsOwn() {
    for (Route route : http.listenerOf(cluster.node(1)).routes()) {
      var answer = http.connect(cluster.node(1)).call(lineOf(route) + "?limt=1", "");

      assertThat(answer.status()).as(lineOf(route)).isEqualTo(400);
      assertThat(answer.text("/detail")).contains("'limt'", String.join(", ", route.parameters()));
    }
  }

  @Test
  void everyChangeJudgesItsTagAsDescribedOrRefusesIt() {
    JsonNode paths = Json.MAPPER.valueToTree(new Yaml(strictly()).load(file)).path("paths");
    Set<String> described = new TreeSet<>();
    for (var path : paths.properties()) {
      for (var method : path.getValue().properties()) {
        if (method.getValue().path("parameters").toString().matches(".*(ifMatch|sameStream).*")) {
          described.add(
              method.getKey().toUpperCase(Locale.ROOT)
                  + " "
                  + path.getKey().replaceAll("\\{\\w+}", "*"));
        }
      }
    }
    var changes =
        http.listenerOf(cluster.node(1)).routes().stream()
            .filter(route -> !route.method().name().equals("GET"))
            .toList();

    assertThat(changes.stream().filter(Route::judgesTags).map(OpenApiTest::lineOf))
        .containsExactlyInAnyOrderElementsOf(described);
    for (Route route : changes.stream().filter(each -> !each.judgesTags()).toList()) {
      var request = SimHttpClient.bareRequest(lineOf(route), "{}", "If-Match: \"1\"");
      assertThat(http.connect(cluster.node(1)).send(request).answer().status())
          .as(lineOf(route))
          .isEqualTo(412);
    }
  }

  private static String lineOf(Route route) {
    return route.method() + " " + String.join("/", route.path());
  }

  private Map<String, Set<String>> describedParameters() {
    JsonNode api = Json.MAPPER.valueToTree(new Yaml(strictly()).load(file));
    Map<String, Set<String>> described = new TreeMap<>();
    for (var path : api.path("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        Set<String> names =
            Stream.of(path.getValue(), operation.getValue())
                .flatMap(each -> each.path("parameters").valueStream())
                .map(
                    each ->
                        each.has("$ref") ? api.at(each.get("$ref").asText().substring(1)) : each)
                .filter(each -> each.path("in").asText().equals("query"))
                .map(each -> each.path("name").asText())
                .collect(Collectors.toSet());
        if (operation.getValue().has("operationId") && !names.isEmpty()) {
          String method = operation.getKey().toUpperCase(Locale.ROOT);
          described.put(method + " " + path.getKey().replaceAll("\\{\\w+}", "*"), names);
        }
      }
    }
    return described;
  }

  private static LoaderOptions strictly() {
    var options = new LoaderOptions();
    options.setAllowDuplicateKeys(false);
    options.setMaxAliasesForCollections(1_000);
    return options;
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
      case Permission.OnKey(var operation, var _, var _) -> operation + " on the stream or the key";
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
