package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.activity.TrafficView;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.RateColumns;
import dev.keelson.cli.common.TextTable;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.Words;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "top",
    description = "Show the busiest streams and users: messages a second, over five seconds.")
final class TopCommand implements Callable<Integer> {
  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(paramLabel = "TEXT", arity = "0..1", description = "Only names that contain this.")
  String search = "";

  @Option(names = "--sort", paramLabel = "ORDER", description = "Streams by 'rate' or by 'size'.")
  String sort = "rate";

  @Option(names = "--limit", paramLabel = "N", description = "How many of each (default: 10).")
  int limit = 10;

  @Override
  public Integer call() throws IOException {
    JsonNode answer =
        api.client()
            .get(
                "/v1/traffic?limit=%d&sort=%s&search=%s"
                    .formatted(limit, ApiClient.escape(sort), ApiClient.escape(search)));
    TrafficView view = ApiClient.as(TrafficView.class, answer);
    var streams = new TextTable("STREAM", "IN/S", "OUT/S", "SIZE");
    for (TrafficView.Entry each : view.streams()) {
      streams.add(
          each.name(),
          RateColumns.in(each.perSecond()),
          RateColumns.out(each.perSecond()),
          Words.size(each.sizeBytes()));
    }
    var users = new TextTable("USER", "IN/S", "OUT/S");
    for (TrafficView.Entry each : view.users()) {
      users.add(each.name(), RateColumns.in(each.perSecond()), RateColumns.out(each.perSecond()));
    }
    api.print(answer, streams + "\n\n" + users);
    if (!view.complete()) {
      api.err()
          .println("keelson: some nodes told only a part or nothing, so figures may be too low.");
    }
    return 0;
  }
}
