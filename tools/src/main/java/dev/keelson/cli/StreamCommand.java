package dev.keelson.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.RestoreProgress;
import dev.keelson.cli.common.TextTable;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.routes.DeletedStreamRoutes.DeletedStream;
import dev.keelson.http.routes.DeletedStreamRoutes.DeletedStreams;
import dev.keelson.status.Words;
import dev.keelson.status.streams.StreamList;
import dev.keelson.status.streams.StreamView;
import dev.keelson.status.streams.StreamView.Condition;
import dev.keelson.status.streams.StreamView.Log;
import dev.keelson.status.streams.StreamView.Partition;
import dev.keelson.status.streams.StreamView.Replica;
import dev.keelson.status.streams.StreamView.Role;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stream",
    description = "Create, list, describe, change, delete, restore and erase streams.")
final class StreamCommand {
  private static final String DELETED_STREAMS = "/v1/deleted-streams";
  private static final Set<String> SHOWN_AS_LIMITS =
      Set.of("retention.ms", "retention.bytes", "max.message.bytes");

  @Command(name = "create", description = "Create a stream, unless it exists as asked.")
  void create(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(names = "--partitions", paramLabel = "N", description = "Default: 1.")
          @Nullable Integer partitions,
      @Option(
              names = "--replicas",
              paramLabel = "N",
              description =
                  "Default: 3, or as many as there are nodes. Where there are three nodes, 2 gets 3.")
          @Nullable Integer replicas,
      @Mixin SettingOptions options)
      throws IOException {
    ObjectNode wanted =
        options.changes(List.of()).asJson().put("partitions", partitions).put("replicas", replicas);
    JsonNode made = api.client().send("PUT", ApiClient.streamPath(name), wanted);
    int given = made.path("replicas").asInt();
    api.print(
        made,
        (made.path("created").asBoolean() ? "Created " + name : name + " exists already")
            + ", with "
            + Words.count(made.path("partitions").asLong(), "partition")
            + " and "
            + Words.count(given, "replica")
            + (replicas != null && given > replicas
                ? ", because two would not survive the loss of a node."
                : "."));
  }

  @Command(name = "list", description = "List streams, with their size and state.")
  void list(
      @Mixin ApiOptions api,
      @Parameters(
              paramLabel = "PREFIX",
              arity = "0..1",
              defaultValue = "",
              description = "Only names that begin so.")
          String prefix,
      @Option(
              names = "--deleted",
              description = "List the deleted streams that are still on their nodes.")
          boolean deleted)
      throws IOException {
    if (deleted) {
      listDeleted(api, prefix);
      return;
    }
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    ArrayNode streams = all.putArray("streams");
    var table = new TextTable("NAME", "PARTITIONS", "OFFSETS", "SIZE", "STATE");
    for (JsonNode answer : api.client().pages("/v1/streams", prefix)) {
      answer.path("streams").forEach(streams::add);
      StreamList page = ApiClient.as(StreamList.class, answer);
      page.streams().forEach(stream -> addSummary(table, stream));
    }
    api.print(all, table.toString());
  }

  private static void listDeleted(ApiOptions api, String prefix) throws IOException {
    List<DeletedStream> found =
        deletedStreams(api.client()).filter(each -> each.name().startsWith(prefix)).toList();
    var table = new TextTable("NAME", "PARTITIONS", "DELETED AT");
    found.forEach(each -> table.add(each.name(), each.partitions(), each.deletedAt()));
    api.print(JsonNodeFactory.instance.pojoNode(new DeletedStreams(found)), table.toString());
  }

  private static Stream<DeletedStream> deletedStreams(ApiClient client) throws IOException {
    return ApiClient.as(DeletedStreams.class, client.get(DELETED_STREAMS)).streams().stream();
  }

  @Command(
      name = "describe",
      description = "Show a stream's settings, offsets, leaders and replicas.")
  void describe(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name)
      throws IOException {
    JsonNode answer = api.client().get(ApiClient.streamPath(name));
    StreamView stream = ApiClient.as(StreamView.class, answer);
    var table =
        new TextTable("PARTITION", "LEADER", "EPOCH", "START", "END", "SIZE", "STATE", "REPLICAS");
    stream.partitions().forEach(partition -> addDetail(table, partition));
    var settings = new TextTable("Name", name);
    settings.add("Retention", Quantities.Millis.format(stream.retentionMillis()));
    settings.add("Retention size", Quantities.Bytes.format(stream.retentionBytes()));
    settings.add("Max message size", Quantities.Bytes.format(stream.maxMessageBytes()));
    stream
        .settings()
        .forEach(
            (setting, value) -> {
              if (!SHOWN_AS_LIMITS.contains(setting)) {
                settings.add(setting, value);
              }
            });
    if (stream.mayBeStale()) {
      settings.add(
          "Warning", "This node cannot reach the controller, and may have missed a change.");
    }
    api.print(answer, settings + "\n\n" + table);
  }

  @Command(
      name = "set",
      description = "Change a stream's settings. Those not given stay as they are.")
  void set(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name, or a pattern such as 'scans-*'.")
          String name,
      @Mixin SettingOptions options,
      @Option(names = "--dry-run", description = "Only list the streams that would be changed.")
          boolean dryRun,
      @Option(
              names = "--reset",
              paramLabel = "NAME",
              description =
                  "Return one of Kafka's topic settings to Keelson's default, unless that keeps less.")
          @Nullable List<String> resets,
      @Mixin Confirmation confirmation)
      throws IOException {
    SettingChanges changes = options.changes(resets == null ? List.of() : resets);
    if (changes.values().isEmpty()) {
      throw api.misuse("Give a limit to change");
    }
    ApiClient client = api.client();
    if (dryRun || name.contains("*")) {
      new StreamPattern(api, client, name).set(changes, dryRun, confirmation);
      return;
    }
    var change = new StreamChange(name, present(client, name), changes);
    String retention = changes.retention();
    if (change.mayKeepLess()) {
      String limit = retention.isEmpty() ? "its new settings" : retention;
      confirmation.requireFor("delete what " + name + " holds beyond " + limit);
    }
    change.send(client);
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("changed", name);
    var words = new StringJoiner(" ");
    if (change.changesAnything()) {
      words.add("Changed " + name + ".");
    }
    if (!retention.isEmpty()) {
      words.add("Its retention is " + retention + ".");
    }
    change
        .staying()
        .forEach(
            (setting, value) -> {
              result.withObjectProperty("stayed").put(setting, value);
              words.add(setting + " stays at " + value + ".");
            });
    if (result.has("stayed") || (resets != null && change.isBlind())) {
      words.add(StreamChange.WHY_THEY_STAY);
    }
    api.print(result, words.toString());
  }

  /** The stream's description. It is missing for a user who may change it, but not see it. */
  private static JsonNode present(ApiClient client, String name) throws IOException {
    try {
      return client.get(ApiClient.streamPath(name));
    } catch (ApiException e) {
      if (!e.isForbidden()) {
        throw e;
      }
      return MissingNode.getInstance();
    }
  }

  @Command(
      name = "add-partitions",
      description = {
        "Raise a stream's number of partitions. It can never be lowered.",
        "Saved messages stay where they are, so a key's new messages may go to another partition."
      })
  void addPartitions(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--total",
              required = true,
              paramLabel = "N",
              description = "How many it is to have in all.")
          int total)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = present(client, name).path("etag");
    client.change(
        "PUT", ApiClient.streamPath(name) + "/partitions", etag, Map.of("partitions", total));
    api.print(
        JsonNodeFactory.instance.objectNode().put("name", name).put("partitions", total),
        name + " has " + Words.count(total, "partition") + ".");
  }

  @Command(
      name = "unpin",
      description = "Let Keelson place the partitions that were placed by hand.")
  void unpin(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = present(client, name).path("etag");
    client.change("DELETE", ApiClient.streamPath(name) + "/pins", etag, null);
    api.print(
        JsonNodeFactory.instance.objectNode().put("unpinned", name),
        "Keelson now places all of " + name + ".");
  }

  @Command(name = "delete", description = "Delete a stream and all its messages.")
  void delete(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--erase",
              description = "Free its room at once, and leave nothing in the archive to restore.")
          boolean erases,
      @Mixin Confirmation confirmation)
      throws IOException {
    ApiClient client = api.client();

    boolean hasDeleted =
        erases && deletedStreams(client).anyMatch(each -> each.name().equals(name));
    // If the stream is gone, this asks whether its deletion is pending, and spares any namesake.
    JsonNode etag = TextNode.valueOf("\"none\"");
    try {
      JsonNode now = client.get(ApiClient.streamPath(name));
      confirmation.require(
          contentsOf(ApiClient.as(StreamView.class, now)) + (erases ? ", for good" : ""));
      etag = now.path("etag");
    } catch (ApiException e) {
      if (e.isNotFound() && hasDeleted) {
        throw new CommandFailure(
            "%s is deleted already. Erase it with `keelson stream erase %s`."
                .formatted(name, name));
      } else if (!e.isNotFound() || confirmation.isNeeded()) {
        throw e;
      }
    }
    JsonNode answer =
        client.change(
            "DELETE", ApiClient.streamPath(name) + (erases ? "?erase=true" : ""), etag, null);
    if (answer.has("pendingOn")) {
      throw new CommandFailure(answer.path("detail").asText());
    }
    api.print(
        JsonNodeFactory.instance.objectNode().put("deleted", name),
        (erases ? "Erased " : "Deleted ") + name + ".");
  }

  @Command(
      name = "erase",
      description =
          "End the grace of the deleted streams of a name now, which frees their room. A live stream is not touched.")
  void erase(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Their name.") String name,
      @Mixin Confirmation confirmation)
      throws IOException {
    ApiClient client = api.client();
    List<DeletedStream> found =
        deletedStreams(client).filter(each -> each.name().equals(name)).toList();
    if (found.isEmpty()) {
      throw new CommandFailure(
          "No deleted stream named %s is on the nodes. See `keelson stream list --deleted`."
              .formatted(name));
    }
    String what = Words.count(found.size(), "deleted stream") + " named " + name;
    confirmation.require(what + ", for good");
    for (DeletedStream each : found) {
      client.send("DELETE", DELETED_STREAMS + "/" + each.id(), null);
    }
    api.print(JsonNodeFactory.instance.objectNode().put("erased", name), "Erased " + what + ".");
  }

  @Command(
      name = "restore",
      description =
          "Bring back a deleted stream, or messages that expired by mistake. It needs an archive.")
  void restore(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--as",
              paramLabel = "NAME",
              description =
                  "Bring back the deleted stream under this name, as when a new one has its own.")
          @Nullable String newName)
      throws IOException, InterruptedException {
    ApiClient client = api.client();
    String path = ApiClient.streamPath(name);
    try {
      if (newName == null) {
        restoreExpired(api, client, ApiClient.as(StreamView.class, client.get(path)));
        return;
      }
    } catch (ApiException e) {
      if (!e.isNotFound()) {
        throw e;
      }
    }
    String as = Objects.requireNonNullElse(newName, name);
    JsonNode answer =
        RestoreProgress.follow(
            api, () -> client.send("POST", path + "/undelete?as=" + ApiClient.escape(as), null));
    String lack =
        answer.path("partitions").isEmpty()
            ? " It is as it was when it was deleted."
            : "\n\n" + RestoreProgress.ends(answer) + "\n" + answer.path("mayLack").asText("");
    api.print(answer, ("Restored " + as + "." + lack).strip());
  }

  private static void restoreExpired(ApiOptions api, ApiClient client, StreamView before)
      throws IOException, InterruptedException {
    String path = ApiClient.streamPath(before.name()) + "/unexpire";
    JsonNode answer = RestoreProgress.follow(api, () -> client.send("POST", path, null));
    var table = new TextTable("PARTITION", "STARTED AT", "STARTS AT");
    for (int i = 0; i < before.partitions().size(); i++) {
      Log log = before.partitions().get(i).log();
      table.add(
          before.name() + "/" + i,
          log == null ? "-" : log.startOffset(),
          answer.path("startOffsets").path(i));
    }
    api.print(
        answer,
        table
            + "\n\nAny earlier messages are no longer in the archive, or beyond the retention: raise that first."
            + "\nMessages that were deleted before their upload stay lost, and readers pass over their offsets."
            + "\nTo bring back a deleted stream that had this name, add --as NEW-NAME.");
  }

  private static String contentsOf(StreamView stream) {
    List<Log> logs = logsOf(stream);
    return "the stream %s, with %s%s in %s, and all that it has in the archive"
        .formatted(
            stream.name(),
            logs.size() < stream.partitions().size() ? "at least " : "",
            Words.size(logs.stream().mapToLong(Log::totalBytes).sum()),
            Words.count(stream.partitions().size(), "partition"));
  }

  private static List<Log> logsOf(StreamView stream) {
    return stream.partitions().stream().map(Partition::log).filter(Objects::nonNull).toList();
  }

  /** The gravest condition, and how many partitions are in it if there are several. */
  private static String stateOf(StreamView stream) {
    List<Condition> all = stream.partitions().stream().map(Partition::condition).toList();
    Condition worst = Collections.min(all);
    return worst == Condition.OK || all.size() == 1
        ? text(worst)
        : "%s (%d of %d)".formatted(text(worst), Collections.frequency(all, worst), all.size());
  }

  private static String text(Condition condition) {
    return switch (condition) {
      case NO_LEADER -> "no leader";
      case STUCK -> "saving nothing";
      case UNDER_REPLICATED -> "too few replicas";
      case OK -> "ok";
    };
  }

  private static void addSummary(TextTable table, StreamView stream) {
    List<Log> logs = logsOf(stream);
    if (logs.size() < stream.partitions().size()) {
      table.add(stream.name(), stream.partitions().size(), "?", "?", stateOf(stream));
      return;
    }
    table.add(
        stream.name(),
        logs.size(),
        logs.stream().mapToLong(log -> log.endOffset() - log.startOffset()).sum(),
        Words.size(logs.stream().mapToLong(Log::totalBytes).sum()),
        stateOf(stream));
  }

  private static void addDetail(TextTable table, Partition partition) {
    String replicas =
        partition.replicas().stream()
            .map(StreamCommand::text)
            .collect(joining(", ", "", partition.pinned() ? "; pinned" : ""));
    Log log = partition.log();
    if (log == null) {
      table.add(
          partition.partition(), "none", "?", "?", "?", "?", text(partition.condition()), replicas);
    } else {
      table.add(
          partition.partition(),
          log.leader(),
          log.epoch(),
          log.startOffset(),
          log.endOffset(),
          Words.size(log.totalBytes()),
          text(partition.condition()),
          replicas);
    }
  }

  private static String text(Replica replica) {
    var notes = new StringJoiner(", ", " (", ")").setEmptyValue("");
    if (replica.spare()) {
      notes.add("spare");
    }
    if (replica.role() == Role.JOINING
        || replica.role() == Role.REPLACED
        || replica.role() == Role.DOWN) {
      notes.add(replica.role().name().toLowerCase(Locale.ROOT));
    }
    if (replica.backlogEntries() > 0) {
      notes.add(replica.backlogEntries() + " behind");
    }
    return replica.node() + notes.toString();
  }
}
