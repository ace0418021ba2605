package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.RateColumns;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.activity.ClientList;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "client",
    description = "List clients and MQTT's sessions, disconnect a client, or end a session.")
final class ClientCommand {
  private static final String NAME = "USER/CLIENT-ID, as 'keelson client list' gives it.";
  private static final int PAGE_ROWS = 200;
  private static final int MAX_SHOWN_CHARS = 400;

  @Command(
      name = "list",
      description = {
        "List connections, the MQTT sessions of clients that are away, and shared subscriptions.",
        "A backlog counts the messages yet to be passed in their streams, whether or not they match."
      })
  void list(
      @Mixin ApiOptions api,
      @Parameters(
              paramLabel = "TEXT",
              arity = "0..1",
              defaultValue = "",
              description = "Only those with this in their user, client id or address.")
          String search,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              defaultValue = "",
              description = "Only 'connected', 'away' or 'shared'.")
          String state,
      @Option(
              names = "--sort",
              paramLabel = "ORDER",
              defaultValue = "name",
              description = "By 'name', or the 200 busiest by 'rate'.")
          String sort,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "1000",
              description = "The most to list (default: 1000).")
          int limit)
      throws IOException {
    if (limit < 1) {
      throw api.misuse("--limit must be 1 or more");
    }
    ApiClient client = api.client();
    String path =
        "/v1/clients?search=%s&sort=%s%s"
            .formatted(
                ApiClient.escape(search),
                ApiClient.escape(sort),
                state.isEmpty() ? "" : "&state=" + ApiClient.escape(state));
    var all = JsonNodeFactory.instance.objectNode();
    var rows = new ArrayList<ClientList.Entry>();
    boolean isComplete = true;
    ClientList page;
    String after = "";
    do {
      JsonNode answer =
          client.get(
              path + "&limit=" + Math.min(PAGE_ROWS, limit - rows.size()) + "&after=" + after);
      answer.path("clients").forEach(all.withArrayProperty("clients")::add);
      page = ApiClient.as(ClientList.class, answer);
      rows.addAll(page.clients());
      isComplete &= page.complete();
      after = page.next();
    } while (after != null && rows.size() < limit);
    api.print(all.put("total", page.total()), tableOf(rows));
    if (page.total() > rows.size()) {
      api.err().printf("keelson: these are %,d of %,d.%n", rows.size(), page.total());
    }
    if (!isComplete) {
      throw new CommandFailure(
          "a node did not answer or has just restarted, so clients may be missing. See 'keelson status'.");
    }
  }

  private static String tableOf(List<ClientList.Entry> rows) {
    var table =
        new TextTable(
            "NAME",
            "STATE",
            "ADDRESS",
            "NODE",
            "SINCE",
            "IN/S",
            "OUT/S",
            "BACKLOG",
            "SUBSCRIPTIONS");
    for (ClientList.Entry row : rows) {
      int unlisted = row.subscriptions() - row.filters().size();
      table.add(
          printable(row.name()),
          stateOf(row),
          Objects.toString(row.address(), "-"),
          Objects.toString(row.node(), "-"),
          row.sinceMillis() == null
              ? "-"
              : Instant.ofEpochMilli(row.sinceMillis()).truncatedTo(ChronoUnit.SECONDS),
          RateColumns.in(row.perSecond()),
          RateColumns.out(row.perSecond()),
          Objects.toString(row.backlog(), "-"),
          printable(String.join(" ", row.filters()))
              + (unlisted > 0 ? " and " + unlisted + " more" : ""));
    }
    return table.toString();
  }

  private static String stateOf(ClientList.Entry row) {
    return switch (row.state()) {
      case CONNECTED -> "on " + row.protocol().name().toLowerCase(Locale.ROOT);
      case AWAY -> "away";
      case SHARED -> "shared by " + row.members();
    };
  }

  private static String printable(String text) {
    return AuditRecord.printable(text, MAX_SHOWN_CHARS);
  }

  @Command(
      name = "disconnect",
      description = "Close a client's connections. It may connect again, unless it is revoked.")
  void disconnect(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = NAME) String name,
      @Option(
              names = "--address",
              paramLabel = "HOST:PORT",
              defaultValue = "",
              description = "Only the connection from there.")
          String address)
      throws IOException {
    String path = "/v1/clients/" + ApiClient.escape(name) + "?address=" + ApiClient.escape(address);
    JsonNode done = api.client().send("DELETE", path, null);
    api.print(
        done,
        "Closed %s.%s"
            .formatted(
                Words.count(done.path("disconnected").asLong(), "connection"),
                done.path("complete").asBoolean()
                    ? ""
                    : " A node that did not answer may have more."));
  }

  @Command(
      name = "end-session",
      description = "End an MQTT session, with its subscriptions and its backlog.")
  void endSession(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(paramLabel = "NAME", description = NAME) String name)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = etagOfSession(client, name);
    confirmation.requireFor("end the session " + name + ", whose client then misses its backlog");
    client.change("DELETE", "/v1/sessions/" + ApiClient.escape(name), etag, null);
    api.print(JsonNodeFactory.instance.objectNode().put("ended", name), "Ended " + name + ".");
  }

  /** A session that is not listed must not be ended if it appears later, so no tag fits it. */
  private static JsonNode etagOfSession(ApiClient client, String name) throws IOException {
    for (String after = ""; after != null; ) {
      JsonNode page =
          client.get(
              "/v1/clients?search=%s&limit=%d&after=%s"
                  .formatted(ApiClient.escape(name), PAGE_ROWS, after));
      for (JsonNode row : page.path("clients")) {
        if (row.path("name").asText().equals(name)
            && row.path("protocol").asText().equals("mqtt")) {
          return row.path("etag");
        }
      }
      after = page.path("next").textValue();
    }
    return JsonNodeFactory.instance.textNode("\"none\"");
  }
}
