package dev.keelson.bench.starved;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.client.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts sicknesses and spares, by how each node's row in the status rises from one second to the
 * next. It reads plain JSON, since an older release's rows have no spares.
 */
final class TroubleCounter {
  /** A sickness lasts at least three seconds, and a spare ten. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The sum of one figure's rises, for each node that had any. */
  static final class Rises {
    final SortedMap<Integer, Integer> byNode = new TreeMap<>();
    private final Map<Integer, Integer> latest = new HashMap<>();

    void observe(int node, int figure) {
      int rise = figure - latest.getOrDefault(node, 0);
      latest.put(node, figure);
      if (rise > 0) {
        byNode.merge(node, rise, Integer::sum);
      }
    }

    int total() {
      return byNode.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  final Rises sicknesses = new Rises();
  final Rises spares = new Rises();
  final Rises votesLost = new Rises();

  /** How many spares there were in each second in which the status was read. */
  final TreeMap<Instant, Integer> sparesAt = new TreeMap<>();

  TroubleCounter countUntil(Instant end, ApiClient api) throws IOException, InterruptedException {
    for (; Instant.now().isBefore(end); Thread.sleep(INTERVAL)) {
      JsonNode nodes = api.get("/v1/status").path("nodes");
      // A node that did not answer has no disk, and its partitions are missing from all the rows.
      if (nodes.valueStream().allMatch(node -> node.hasNonNull("disk"))) {
        for (JsonNode node : nodes) {
          int id = node.path("id").asInt();
          sicknesses.observe(id, node.hasNonNull("sickness") ? 1 : 0);
          spares.observe(id, node.path("spares").asInt());
          votesLost.observe(id, node.path("replaced").asInt());
        }
        sparesAt.put(
            Instant.now(), nodes.valueStream().mapToInt(node -> node.path("spares").asInt()).sum());
      }
    }
    return this;
  }
}
