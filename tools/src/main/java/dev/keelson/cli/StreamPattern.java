package dev.keelson.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.TextTable;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** The streams whose names match a pattern, in which a star stands for any text. */
record StreamPattern(ApiOptions api, ApiClient client, String pattern) {
  private List<JsonNode> streams() throws IOException {
    String[] pieces = pattern.split("\\*", -1);
    var names = Pattern.compile(Arrays.stream(pieces).map(Pattern::quote).collect(joining(".*")));
    return client.pages("/v1/streams", pieces[0]).stream()
        .flatMap(page -> page.path("streams").valueStream())
        .filter(each -> !each.path("internal").asBoolean())
        .filter(each -> names.matcher(each.path("name").asText()).matches())
        .toList();
  }

  /** Shows the streams, asks, and changes them one after another. */
  void set(SettingChanges changes, boolean dryRun, Confirmation confirmation) throws IOException {
    List<JsonNode> streams = streams();
    if (streams.isEmpty()) {
      throw new CommandFailure("no stream matches '" + pattern + "'.");
    }
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    var preview = new TextTable("STREAM", "MAY DELETE MESSAGES");
    var risky = new ArrayList<String>();
    for (JsonNode stream : streams) {
      String name = stream.path("name").asText();
      var change = new StreamChange(name, stream, changes);
      change.requireAcceptable();
      if (change.mayKeepLess()) {
        risky.add(name);
      }
      change
          .staying()
          .forEach(
              (setting, value) ->
                  result.withObjectProperty("stayed").withObjectProperty(name).put(setting, value));
      preview.add(name, risky.contains(name) ? "yes" : "no");
      result.withArrayProperty(dryRun ? "wouldChange" : "changed").add(name);
    }
    String count = Words.count(streams.size(), "stream");
    String stayed =
        result.has("stayed")
            ? " In %d, a setting stays as it is. %s"
                .formatted(result.path("stayed").size(), StreamChange.WHY_THEY_STAY)
            : "";
    if (dryRun) {
      api.print(result, preview + "\n\nThis would change " + count + "." + stayed);
      return;
    }
    api.err().println(preview);
    confirmation.requireFor(
        "change "
            + count
            + (risky.isEmpty() ? "" : ", and may delete messages in " + risky.size()));
    for (int done = 0; done < streams.size(); done++) {
      String name = streams.get(done).path("name").asText();
      try {
        set(name, changes, risky.contains(name));
      } catch (IOException e) {
        throw new CommandFailure(
            "stopped at %s, with %d of %s changed: %s".formatted(name, done, count, e.getMessage()),
            e);
      }
    }
    api.print(result, "Changed " + count + "." + stayed);
  }

  /** A tag lapses after thousands of changes, so each is read just before its own. */
  private void set(String name, SettingChanges changes, boolean wasRisky) throws IOException {
    var change = new StreamChange(name, client.get(ApiClient.streamPath(name)), changes);
    if (!wasRisky && change.mayKeepLess()) {
      throw new IOException("it has been changed since the preview, and would now keep less.");
    }
    change.send(client);
  }
}
