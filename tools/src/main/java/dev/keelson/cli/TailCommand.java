package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.http.client.ApiClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tail", description = "Print a stream's newest messages, one a line.")
final class TailCommand implements Callable<Integer> {
  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(paramLabel = "STREAM", description = "Its name.")
  String stream = "";

  @Option(names = "--partition", paramLabel = "N", description = "Needed if there are several.")
  @Nullable Integer partition;

  @Option(
      names = {"-n", "--last"},
      paramLabel = "N",
      description = "How many to go back (default: 10).")
  long last = 10;

  @Option(
      names = "--from",
      paramLabel = "OFFSET",
      description = "Begin at this offset instead, or at 'start'.")
  @Nullable String from;

  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing messages as they are saved.")
  boolean follow;

  @Override
  public Integer call() throws Exception {
    if (last < 0) {
      throw api.misuse("--last cannot be negative");
    }
    ApiClient client = api.client();
    var out = new BufferedOutputStream(System.out);
    String first = from != null ? from : last == 0 ? "end" : "-" + last;
    JsonNode page = read(client, first, 0);
    long endOffset = page.path("endOffset").asLong();
    while (true) {
      for (JsonNode message : page.path("messages")) {
        print(message, out);
      }
      out.flush();
      long next = page.path("next").asLong();
      // An error here is a closed pipe, as in 'keelson tail | head'.
      if (System.out.checkError() || (!follow && next >= endOffset)) {
        return 0;
      }
      page = read(client, Long.toString(next), 20);
    }
  }

  private JsonNode read(ApiClient client, String position, int waitSeconds) throws Exception {
    String path =
        "%s/messages?from=%s&wait=%d%s"
            .formatted(
                ApiClient.streamPath(stream),
                ApiClient.escape(position),
                waitSeconds,
                partition == null ? "" : "&partition=" + partition);
    return api.persist(() -> client.get(path));
  }

  private void print(JsonNode message, OutputStream out) throws IOException {
    if (api.json) {
      out.write(message.toString().getBytes(UTF_8));
    } else if (message.has("valueBase64")) {
      out.write(message.path("valueBase64").binaryValue());
    } else {
      out.write(message.path("value").asText("").getBytes(UTF_8));
    }
    out.write('\n');
  }
}
