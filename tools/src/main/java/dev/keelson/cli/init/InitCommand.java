package dev.keelson.cli.init;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    description = "Found a new cluster, once its seeds run. An existing one is left as it is.")
public final class InitCommand implements Callable<Integer> {
  /** The nodes may have been started only a moment ago. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode answer = order(api.client());
    api.print(
        answer,
        answer.path("created").asBoolean()
            ? "Founded the cluster."
            : "The cluster exists already. Nothing was changed.");
    return 0;
  }

  private static JsonNode order(ApiClient client) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return client.send("PUT", "/v1/cluster", null);
      } catch (IOException e) {
        if (ApiException.isFinal(e) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
      Thread.sleep(RETRY_PAUSE);
    }
  }
}
