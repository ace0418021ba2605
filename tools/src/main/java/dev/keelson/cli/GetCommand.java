package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.http.client.ApiClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = {
      "Print the latest value of a key, or its messages between two times.",
      "The exit code is 1 if the key has no value, or has been deleted, and 3 if the value that is"
          + " printed is only the likeliest."
    })
final class GetCommand implements Callable<Integer> {
  private static final int AMBIGUOUS = 3;
  private static final int WAIT_SECONDS = 20;

  /** A transaction that stays open may hold a key back for minutes. Each call takes a second. */
  private static final int MAX_CALLS_HELD_BACK = 60;

  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(index = "0", paramLabel = "STREAM", description = "Its name.")
  String stream = "";

  @Parameters(index = "1", paramLabel = "KEY", description = "It is matched exactly.")
  String key = "";

  @Option(
      names = "--from",
      paramLabel = "WHERE",
      description =
          "Print all its messages from 'start', or from a time such as 2027-01-05T09:30:00Z.")
  @Nullable String from;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Quantities.Millis.class,
      description = "The same, from this long ago, such as 24h.")
  @Nullable Long sinceMillis;

  @Option(names = "--to", paramLabel = "TIME", description = "Print only those before this time.")
  @Nullable String to;

  // This shows messages as they come. It is off since the command then never ends. Turn it on to
  // watch a key. The gain was not measured. See journal/reads-by-key.md.
  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing its messages as they are saved.")
  boolean follow;

  @Option(
      names = "--partition",
      paramLabel = "N",
      description = "Search only this one, or 'home' for those that Keelson chooses for the key.")
  @Nullable String partition;

  private final OutputStream out = new BufferedOutputStream(System.out);
  private int callsHeldBack;

  @Override
  public Integer call() throws Exception {
    if (from != null && sinceMillis != null) {
      throw api.misuse("Give --from or --since, but not both");
    }
    if (sinceMillis != null) {
      from = sinceMillis < 0 ? "start" : Instant.now().minusMillis(sinceMillis).toString();
    } else if (follow && from == null) {
      from = "end";
    }
    String path =
        ApiClient.streamPath(stream)
            + (from == null && to == null ? "/latest" : "/history")
            + ("?key=" + ApiClient.escape(key))
            + parameter("partition", partition)
            + parameter("from", from)
            + parameter("to", to);
    ApiClient client = api.client();
    JsonNode answer = ask(client, path, Map.of());
    while (print(answer) && (follow || !answer.path("complete").asBoolean())) {
      String wait = follow ? "&wait=" + WAIT_SECONDS : "";
      answer = ask(client, path + wait, Map.of("Keelson-Cursor", answer.path("cursor").asText()));
    }
    return answer.has("ambiguous") ? AMBIGUOUS : 0;
  }

  private static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + ApiClient.escape(value);
  }

  private JsonNode ask(ApiClient client, String path, Map<String, String> cursor) throws Exception {
    JsonNode answer = api.persist(() -> client.send("GET", path, cursor, null));
    callsHeldBack = answer.has("heldBack") ? callsHeldBack + 1 : 0;
    if (callsHeldBack == 2) {
      api.err().println("keelson: waiting for a transaction to end.");
    } else if (callsHeldBack > MAX_CALLS_HELD_BACK && !follow) {
      throw new IOException("an open transaction still holds back a message of this key.");
    }
    if (answer.has("rewound")) {
      api.err().println("keelson: the stream has been recovered, so some messages may repeat.");
    }
    if (answer.has("expired")) {
      api.err().println("keelson: some messages expired before the search came to them.");
    }
    if (answer.has("ambiguous")) {
      explainAmbiguity(answer);
    } else if (partition == null && !answer.path("certain").asBoolean(true)) {
      api.err()
          .println(
              "keelson: this is the latest unless the key was also written to another partition,"
                  + " which may have removed it since.");
    }
    return answer;
  }

  private void explainAmbiguity(JsonNode answer) {
    List<Integer> others =
        answer.path("others").valueStream().map(each -> each.path("partition").asInt()).toList();
    api.err()
        .println(
            others.isEmpty()
                ? "keelson: the latest is ambiguous. The key has moved to another partition, which"
                    + " may have removed a later message or a deletion."
                : "keelson: the latest is ambiguous. The likeliest is in partition %d, but the key is also in %s. See those with --partition."
                    .formatted(answer.at("/message/partition").asInt(), others));
    if (answer.at("/message/value").isNull()) {
      api.err().println("keelson: the likeliest is a deletion.");
    }
  }

  /** False if the output has been closed. */
  private boolean print(JsonNode answer) throws IOException {
    for (JsonNode message :
        answer.has("message") ? List.of(answer.get("message")) : answer.path("messages")) {
      out.write(api.bytesOf(message));
      out.write('\n');
    }
    out.flush();
    return !System.out.checkError();
  }
}
