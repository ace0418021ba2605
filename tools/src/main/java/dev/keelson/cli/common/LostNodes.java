package dev.keelson.cli.common;

import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Checks an operator's word that nodes are lost, from a place that their cut may not affect. */
public final class LostNodes {
  private static final long PATIENCE_SECONDS = 3;

  private LostNodes() {}

  /** Those that answer at their HTTP addresses. */
  public static SortedSet<Integer> stillRunning(ApiOptions api, Map<Integer, String> addresses)
      throws IOException, InterruptedException {
    var running = new ConcurrentSkipListSet<Integer>();
    var probes = new ArrayList<Callable<Boolean>>();
    for (var node : addresses.entrySet()) {
      ApiClient client = api.clientOf(List.of(node.getValue()));
      probes.add(() -> answersAs(client, node.getKey()) && running.add(node.getKey()));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(probes, PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
    return running;
  }

  private static boolean answersAs(ApiClient client, int node) throws IOException {
    try {
      return client.get("/v1/node").path("node").asInt(-1) == node;
    } catch (ApiException refusal) {
      return refusal.isUnavailable(); // A secured node may let nobody in while it is cut off.
    }
  }
}
