package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.TextTable;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.groups.GroupList;
import dev.keelson.http.groups.GroupView;
import dev.keelson.http.groups.ResetResult;
import dev.keelson.http.queues.QueueView;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "group",
    description = "List, describe, reset and delete consumer groups and queues.")
final class GroupCommand {
  private static final int STREAMS_LISTED = 3;

  @Command(
      name = "list",
      description = "List consumer groups with their lag, and queues with their jobs.")
  void list(
      @Mixin ApiOptions api,
      @Parameters(
              paramLabel = "PREFIX",
              arity = "0..1",
              defaultValue = "",
              description = "Only names that begin so.")
          String prefix,
      @Option(
              names = "--sort",
              paramLabel = "ORDER",
              defaultValue = "name",
              description = "By 'name', or by 'lag' with the greatest first.")
          String sort)
      throws IOException {
    if (!List.of("name", "lag").contains(sort)) {
      throw api.misuse("--sort is 'name' or 'lag'");
    }
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    ArrayNode groups = all.putArray("groups");
    var table = new TextTable("NAME", "PROTOCOL", "STATE", "MEMBERS", "LAG", "STREAMS");
    boolean complete = true;
    var entries = new ArrayList<JsonNode>();
    for (JsonNode page : api.client().pages("/v1/groups", prefix)) {
      page.path("groups").forEach(entries::add);
      complete &= page.path("complete").asBoolean();
    }
    if (sort.equals("lag")) {
      entries.sort(
          Comparator.comparingLong(
              each -> -each.path("lag").asLong(each.path("lagAtMost").asLong())));
    }
    for (JsonNode entry : entries) {
      groups.add(entry);
      GroupList.Entry group = ApiClient.as(GroupList.Entry.class, entry);
      table.add(
          printable(group.name()),
          lower(group.type()),
          lower(group.state()),
          group.members(),
          lagText(group.lag(), group.lagAtMost(), String::valueOf),
          someOf(group.streams()));
    }
    var queues = QueueReports.list(api.client(), prefix, all.putArray("queues"));
    if (queues.table().isEmpty() || groups.isEmpty()) {
      api.print(all, queues.table().isEmpty() ? table.toString() : queues.table());
    } else {
      api.print(all, table + "\n\n" + queues.table());
    }
    if (!complete || !queues.complete()) {
      throw new CommandFailure(
          "a coordinator did not answer, so groups may be missing. See 'keelson status'.");
    }
  }

  @Command(
      name = "describe",
      description = "Show a group's members, and its lag or its jobs in each partition.")
  void describe(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name)
      throws IOException {
    JsonNode answer = find(api.client(), name);
    if (isQueue(answer)) {
      api.print(answer, QueueReports.describe(ApiClient.as(QueueView.class, answer)));
      return;
    }
    GroupView group = ApiClient.as(GroupView.class, answer);
    var text = new StringBuilder(summary(group).toString());
    if (!group.members().isEmpty()) {
      text.append("\n\n").append(members(group));
    }
    if (!group.partitions().isEmpty()) {
      text.append("\n\n").append(partitions(group));
    }
    api.print(answer, text.toString());
  }

  @Command(
      name = "reset",
      description = "Move a consumer group's offsets. Its consumers must have been stopped.")
  void reset(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "WHERE",
              description =
                  "earliest, latest, an offset, a time (2027-01-05T09:30:00Z), or a time ago (2h).")
          String to,
      @Option(
              names = "--stream",
              paramLabel = "STREAM",
              description = "Default: wherever the group has committed an offset.")
          @Nullable String stream,
      @Option(
              names = "--partition",
              paramLabel = "N",
              split = ",",
              description = "Default: all of the stream's.")
          @Nullable List<Integer> partitions,
      // This shows a reset before it skips or repeats messages. It is off since the command is
      // there to reset. Turn it on when unsure where a time leads. The gain was not measured. No
      // journal entry is about this switch; the nearest is journal/groups-for-operators.md.
      @Option(names = "--dry-run", description = "Show the new offsets, and change nothing.")
          boolean dryRun,
      @Mixin Confirmation confirmation)
      throws IOException {
    if (partitions != null && stream == null) {
      throw api.misuse("--partition needs --stream");
    }
    ObjectNode wanted = destination(api, to).put("stream", stream);
    if (partitions != null) {
      partitions.forEach(wanted.putArray("partitions")::add);
    }
    ApiClient client = api.client();
    JsonNode answer;
    try {
      answer = client.send("POST", path(name) + "/reset", wanted.put("dryRun", true));
      if (!dryRun) {
        long skipped = ApiClient.as(ResetResult.class, answer).skippedOffsets();
        if (to.equals("latest")) {
          // More may be published before the answer.
          confirmation.requireFor(
              "make %s skip every message that it has not read (%s by now)"
                  .formatted(name, Words.count(skipped, "offset")));
        } else if (skipped > 0) {
          confirmation.requireFor("make " + name + " skip " + Words.count(skipped, "offset"));
        }
        answer =
            client.change(
                "POST",
                path(name) + "/reset",
                answer.path("previousEtag"),
                wanted.put("dryRun", false));
      }
    } catch (ApiException e) {
      if (e.isNotFound() && QueueReports.find(client, name) != null) {
        throw new CommandFailure(
            name + " is a share group. Move its start with 'kafka-share-groups --reset-offsets'.");
      }
      throw e;
    }
    List<ResetResult.Partition> moved = ApiClient.as(ResetResult.class, answer).partitions();
    var table = new TextTable("STREAM", "PARTITION", "FROM", "TO");
    moved.forEach(
        p -> table.add(p.stream(), p.partition(), orDash(p.previousOffset()), p.offset()));
    String outcome =
        dryRun
            ? "This was a dry run: nothing was changed."
            : "Reset " + name + " in " + Words.count(moved.size(), "partition") + ".";
    api.print(answer, table + "\n\n" + outcome);
  }

  @Command(name = "delete", description = "Delete a group that has no members, and its offsets.")
  void delete(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(paramLabel = "NAME", description = "Its name.") String name)
      throws IOException {
    ApiClient client = api.client();
    JsonNode now = find(client, name);
    if (!isQueue(now)) {
      deleteConsumers(client, confirmation, name, now);
    } else {
      confirmation.require("the group " + name + ", and its record of which jobs are done");
      client.change("DELETE", QueueReports.path(name), now.path("etag"), null);
    }
    api.print(JsonNodeFactory.instance.objectNode().put("deleted", name), "Deleted " + name + ".");
  }

  @Command(name = "set", description = "Change a queue's settings. Its group need not exist yet.")
  void set(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = "Its group's name.") String name,
      @Parameters(
              paramLabel = "SETTING=VALUE",
              arity = "1..*",
              description = "As in share.delivery.count.limit=3. No value restores the default.")
          Map<String, String> settings)
      throws IOException {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    ObjectNode edits = body.putObject("settings");
    settings.forEach((key, value) -> edits.put(key, value.isEmpty() ? null : value));
    ApiClient client = api.client();
    client.change("PATCH", QueueReports.path(name), QueueReports.tagOf(client, name), body);
    api.print(body, "Changed " + Words.count(settings.size(), "setting") + " of " + name + ".");
  }

  private static void deleteConsumers(
      ApiClient client, Confirmation confirmation, String name, JsonNode now) throws IOException {
    GroupView group = ApiClient.as(GroupView.class, now);
    if (!group.members().isEmpty()) {
      // The node would refuse too, unless the last member left first.
      throw new CommandFailure(
          "%s has %s. Stop its consumers first."
              .formatted(name, Words.count(group.members().size(), "member")));
    }
    String offsets =
        Words.count(
            group.partitions().stream().filter(each -> each.committedOffset() != null).count(),
            "committed offset");
    confirmation.require("the group " + name + " and its " + offsets);
    client.change("DELETE", path(name), now.path("etag"), null);
  }

  /** The consumer group with this name, or else the share group. */
  private static JsonNode find(ApiClient client, String name) throws IOException {
    try {
      return client.get(path(name));
    } catch (ApiException e) {
      JsonNode queue = e.isNotFound() ? QueueReports.find(client, name) : null;
      if (queue == null) {
        throw e;
      }
      return queue;
    }
  }

  private static boolean isQueue(JsonNode group) {
    return group.has("jobs");
  }

  private static ObjectNode destination(ApiOptions api, String to) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    try {
      if (to.equals("earliest") || to.equals("latest")) {
        return json.put("to", to);
      } else if (to.matches("\\d{1,18}")) {
        return json.put("offset", Long.parseLong(to));
      } else if (to.matches("[\\d.]+[a-z]+")) {
        long agoMillis = new Quantities.Millis().convert(to);
        return json.put("timeMillis", Math.max(0, System.currentTimeMillis() - agoMillis));
      }
      return json.put("timeMillis", OffsetDateTime.parse(to).toInstant().toEpochMilli());
    } catch (DateTimeException | TypeConversionException e) {
      throw api.misuse(
          "--to is '"
              + to
              + "', which is not like earliest, latest, 1200, 2027-01-05T09:30:00Z or 2h");
    }
  }

  private static TextTable summary(GroupView group) {
    var table = new TextTable("Name", printable(group.name()));
    table.add("State", lower(group.state()));
    table.add("Protocol", lower(group.type()));
    if (!group.assignor().isEmpty()) {
      table.add("Assignor", printable(group.assignor()));
    }
    table.add("Lag", lagText(group.lag(), group.lagAtMost(), lag -> Words.count(lag, "message")));
    long expired = group.partitions().stream().filter(GroupView.Partition::expired).count();
    if (expired > 0) {
      table.add("Expired", "messages may have gone unread in " + Words.count(expired, "partition"));
    }
    return table;
  }

  private static String lagText(
      @Nullable Long lag, @Nullable Long atMost, LongFunction<String> words) {
    if (lag != null) {
      return words.apply(lag);
    }
    return atMost == null ? "?" : "up to " + words.apply(atMost);
  }

  private static TextTable members(GroupView group) {
    var table = new TextTable("MEMBER", "INSTANCE", "CLIENT", "HOST", "PARTITIONS");
    for (GroupView.Member member : group.members()) {
      table.add(
          printable(member.id()),
          orDash(member.instance()),
          printable(member.clientId()),
          member.host(),
          member.partitions());
    }
    return table;
  }

  private static TextTable partitions(GroupView group) {
    var table = new TextTable("STREAM", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER");
    for (GroupView.Partition partition : group.partitions()) {
      table.add(
          partition.stream(),
          partition.partition(),
          orDash(partition.committedOffset()),
          Objects.toString(partition.endOffset(), "?"),
          partition.endOffset() == null ? "?" : orDash(partition.lag()),
          orDash(partition.member()));
    }
    return table;
  }

  static String someOf(List<String> streams) {
    if (streams.size() <= STREAMS_LISTED) {
      return streams.isEmpty() ? "-" : String.join(", ", streams);
    }
    return String.join(", ", streams.subList(0, STREAMS_LISTED))
        + " and %,d more".formatted(streams.size() - STREAMS_LISTED);
  }

  private static String path(String group) {
    return "/v1/groups/" + ApiClient.escape(group);
  }

  private static String orDash(@Nullable Object value) {
    return value == null ? "-" : printable(value.toString());
  }

  /**
   * Clients choose these names, and must not be able to send commands to an operator's terminal.
   */
  static String printable(String name) {
    return name.replaceAll("\\p{Cc}", "?");
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
