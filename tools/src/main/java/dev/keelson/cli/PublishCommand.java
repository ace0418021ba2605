package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.partition.Partitions;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.status.Words;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "publish",
    description = "Publish the messages given, or else each line of standard input, once each.")
final class PublishCommand implements Callable<Integer> {
  private static final int BATCH_MESSAGES = 2_000;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int JSON_BYTES_PER_BYTE = 6; // At most, for a control character.
  private static final long NO_TIMESTAMP = -1;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final JsonMapper ONE_VALUE =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(index = "0", paramLabel = "STREAM", description = "Its name.")
  String stream = "";

  @Parameters(index = "1..*", paramLabel = "MESSAGE", description = "One message.")
  List<String> messages = List.of();

  @Option(names = "--partition", paramLabel = "N", description = "Default: the key's, or else 0.")
  @Nullable Integer partition;

  @Option(names = "--key", paramLabel = "KEY", description = "The key of every message.")
  @Nullable String key;

  @Option(
      names = "--key-separator",
      paramLabel = "TEXT",
      description = "Each message is its key, this text, and its value.")
  @Nullable String keySeparator;

  @Option(
      names = "--from-json",
      description =
          "Each message is a line of 'keelson tail --json', and keeps its key, headers and time.")
  boolean isFromJson;

  @Option(
      names = "--producer-id",
      paramLabel = "ID",
      description =
          "With the same ID and input, a second run stores only what the first did not. With other input it fails.")
  String producerId = "cli-" + UUID.randomUUID();

  private final List<Object> batch = new ArrayList<>();
  private int batchBytes;
  private long saved;
  private long duplicates;

  /** Messages whose numbers an earlier run used, for messages that are not there to compare. */
  private long skipped;

  private long progressNanos = System.nanoTime();

  @Override
  public Integer call() throws Exception {
    if (Collections.frequency(List.of(key != null, keySeparator != null, isFromJson), true) > 1) {
      throw new CommandFailure("give only one of --key, --key-separator and --from-json.");
    } else if ("".equals(keySeparator)) {
      throw new CommandFailure("a separator cannot be empty.");
    }
    ApiClient client = api.client();
    if (messages.isEmpty()) {
      publishLines(client, new BufferedInputStream(System.in));
    }
    for (String message : messages) {
      add(client, message.getBytes(UTF_8));
    }
    flush(client);
    if (skipped > 0) {
      throw new CommandFailure(
          ("%s left out, and %d saved. An earlier run with --producer-id %s used their numbers,"
                  + " and its messages are gone or too far back to compare. If its input was"
                  + " different, publish again with a new --producer-id.")
              .formatted(Words.count(skipped, "message"), saved, producerId));
    }
    api.print(
        JsonNodeFactory.instance.objectNode().put("saved", saved).put("duplicates", duplicates),
        "Saved "
            + Words.count(saved, "message")
            + (duplicates == 0 ? "." : ", of which " + duplicates + " had been saved before."));
    return 0;
  }

  private void publishLines(ApiClient client, InputStream in) throws Exception {
    var line = new ByteArrayOutputStream();
    boolean isFirst = true;
    for (int next; (next = in.read()) >= 0; ) {
      if (next != '\n') {
        line.write(next);
        if (line.size() > (isFromJson ? JSON_BYTES_PER_BYTE : 1) * Partitions.MAX_BATCH_BYTES) {
          flush(client);
          throw new CommandFailure("line " + (saved + 1) + " is too long to be a message.");
        }
        continue;
      }
      add(client, contentOf(line.toByteArray(), isFirst));
      line.reset();
      isFirst = false;
      if (in.available() == 0) {
        flush(client);
      }
    }
    byte[] last = contentOf(line.toByteArray(), isFirst);
    if (last.length > 0) {
      add(client, last);
    }
  }

  /** Without a file's byte order mark, and the carriage return of Windows's line ends. */
  private static byte[] contentOf(byte[] line, boolean isFirst) {
    boolean endsInReturn = line.length > 0 && line[line.length - 1] == '\r';
    return Arrays.copyOfRange(
        line, isFirst ? Json.startOf(line) : 0, line.length - (endsInReturn ? 1 : 0));
  }

  private void add(ApiClient client, byte[] message) throws Exception {
    if (batch.size() == BATCH_MESSAGES || batchBytes + message.length > BATCH_BYTES) {
      flush(client);
    }
    if (isFromJson) {
      JsonNode parsed = parse(client, message);
      if (parsed instanceof ObjectNode object) {
        batch.add(withoutWhatANodeAdds(object));
      }
    } else if (keySeparator != null) {
      batch.add(split(client, message, keySeparator.getBytes(UTF_8)));
    } else if (key != null) {
      batch.add(Map.of("keyBase64", key.getBytes(UTF_8), "valueBase64", message));
      batchBytes += key.length();
    } else {
      batch.add(Map.of("valueBase64", message));
    }
    batchBytes += message.length;
  }

  /** Returns an object, or a missing node for a blank line. */
  private JsonNode parse(ApiClient client, byte[] line) throws Exception {
    try {
      JsonNode parsed = ONE_VALUE.readTree(line);
      if (parsed.isObject() || parsed.isMissingNode()) {
        return parsed;
      }
    } catch (IOException e) {
      // It is refused below.
    }
    flush(client);
    throw new CommandFailure(
        ("message %d is not a JSON object in UTF-8, with each field once. Only those before it"
                + " were sent.")
            .formatted(saved + skipped + 1));
  }

  /** A node adds a message's place, headers that only it may set, and a time if there is none. */
  private static JsonNode withoutWhatANodeAdds(ObjectNode message) {
    if (message.get("headers") instanceof ArrayNode headers) {
      headers.removeIf(each -> each.path("name").asText().startsWith(RecordReader.STAMP_PREFIX));
    }
    if (message.path("timestamp").asLong() == NO_TIMESTAMP) {
      message.remove("timestamp");
    }
    return message.remove(List.of("offset", "partition", FirstOrder.FIELD));
  }

  private Map<String, byte[]> split(ApiClient client, byte[] message, byte[] separator)
      throws Exception {
    int at =
        ByteBufUtil.indexOf(Unpooled.wrappedBuffer(separator), Unpooled.wrappedBuffer(message));
    if (at < 0) {
      flush(client);
      throw new CommandFailure(
          "message %d has no '%s' after its key. Only those before it were sent."
              .formatted(saved + skipped + 1, keySeparator));
    }
    return Map.of(
        "keyBase64", Arrays.copyOf(message, at),
        "valueBase64", Arrays.copyOfRange(message, at + separator.length, message.length));
  }

  private void flush(ApiClient client) throws Exception {
    for (int from = 0, most = batch.size(); from < batch.size(); ) {
      var some = batch.subList(from, Math.min(batch.size(), from + most));
      int done = send(client, some);
      from += done;
      most = done > 0 ? most : some.size() / 2;
    }
    batch.clear();
    batchBytes = 0;
    if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL.toNanos()) {
      progressNanos = System.nanoTime();
      api.err().println(Words.count(saved, "message") + " saved so far");
    }
  }

  /** Returns how many are dealt with: none if they are refused together, and must be split. */
  private int send(ApiClient client, List<Object> some) throws Exception {
    String path =
        ApiClient.streamPath(stream)
            + "/batches"
            + (partition == null ? "" : "?partition=" + partition);
    long sequence = saved + skipped;
    var headers = Map.of("Producer-Id", producerId, "Sequence", Long.toString(sequence));
    try {
      JsonNode answer =
          api.persist(() -> client.send("POST", path, headers, Map.of("messages", some)));
      saved += some.size();
      duplicates += answer.path("duplicates").asLong();
      return some.size();
    } catch (IOException e) {
      boolean isUnfit =
          e instanceof ApiException refusal
              && (refusal.isTooLarge() || (isFromJson && refusal.is(Problem.Kind.BAD_REQUEST)));
      if (isUnfit && some.size() > 1) {
        return 0;
      } else if (isUnfit && isFromJson) {
        throw new CommandFailure(
            ("message %d was refused: %s Only those before it were sent. Mend that, or take the"
                    + " message out, and run this again with --producer-id %s.")
                .formatted(sequence + 1, e.getMessage(), producerId),
            e);
      } else if (e instanceof ApiException refusal && refusal.is(Problem.Kind.SEQUENCE_USED)) {
        int used = Math.clamp(refusal.problem().path("next").asLong() - sequence, 1, some.size());
        skipped += used;
        return used;
      } else if (e instanceof ApiException refusal && refusal.is(Problem.Kind.SEQUENCE_REUSED)) {
        throw new CommandFailure(
            ("message %d differs from the one that an earlier run with --producer-id %s stored in"
                    + " its place, so neither it nor any after it was stored. For new input, give"
                    + " a new --producer-id, or none.")
                .formatted(refusal.problem().path("sequence").asLong() + 1, producerId),
            e);
      }

      if (saved == 0 && (ApiException.isFinal(e) || !api.hasReachedANode())) {
        throw e;
      }
      throw new CommandFailure(
          "%s %s known to be saved. To store each once, run this again with --producer-id %s."
              .formatted(
                  e.getMessage(),
                  saved == 0 ? "None is" : "The first " + saved + " are",
                  producerId),
          e);
    }
  }
}
