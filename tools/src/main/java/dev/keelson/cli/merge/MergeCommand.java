package dev.keelson.cli.merge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.MergeReport;
import dev.keelson.http.client.ApiClient;
import java.io.IOException;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "merge",
    description = "See the changes with which nodes have returned after a recovery.")
public final class MergeCommand {
  @Command(name = "list", description = "Show each change, and whether it was taken.")
  void list(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = api.client().get("/v1/merges");
    var text = new StringJoiner("\n\n").setEmptyValue("No merge is left to look at.");
    for (JsonNode each : answer.path("merges")) {
      MergeReport report = ApiClient.as(MergeReport.class, each);
      var table = new TextTable("TAKEN", "ACTION", "TARGET", "DETAILS");
      for (MergeReport.Item item : report.items()) {
        table.add(item.taken() ? "yes" : "no", item.action(), item.target(), item.details());
      }
      text.add("Merge " + report.id() + ":\n" + table);
      if (report.omitted() > 0) {
        text.add(report.omitted() + " more did not fit. 'keelson audit' has their commands.");
      }
      text.add(
          "Make again what was not taken and is still wanted. Then run 'keelson merge dismiss %d'."
              .formatted(report.id()));
    }
    api.print(answer, text.toString());
  }

  @Command(name = "dismiss", description = "Remove a merge from the list and from the status.")
  void dismiss(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "MERGE", description = "Its number in the list.") long id)
      throws IOException {
    api.client().send("DELETE", "/v1/merges/" + id, null);
    api.print(
        JsonNodeFactory.instance.objectNode().put("dismissed", id), "Dismissed merge " + id + ".");
  }
}
