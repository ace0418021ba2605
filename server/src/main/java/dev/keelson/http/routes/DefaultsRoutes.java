package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.schema.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Shows and changes the settings that new streams get. */
public record DefaultsRoutes(Cluster cluster) {
  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/defaults", Route.onCluster(DESCRIBE_CONFIGS), this::show),
        Route.of("PATCH /v1/defaults", Route.onCluster(ALTER_CONFIGS), this::change),
        Route.of("DELETE /v1/defaults", Route.onCluster(ALTER_CONFIGS), this::removeAll));
  }

  private void show(Exchange exchange) {
    exchange.requireConfirmation(
        () ->
            exchange.replyFromWorker(
                () ->
                    Response.json(
                        Map.of("settings", StreamDefaults.in(cluster.metadata()).byName()))));
  }

  private void change(Exchange exchange) {
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), StreamRoutes.AlterRequest.class).edits(),
        edits -> exchange.requireConfirmation(() -> submit(exchange, edits)));
  }

  private void removeAll(Exchange exchange) {
    List<SettingEdit> edits = Arrays.stream(TopicSetting.values()).map(SettingEdit::reset).toList();
    exchange.requireConfirmation(() -> submit(exchange, edits));
  }

  private void submit(Exchange exchange, List<SettingEdit> edits) {
    Metadata metadata = cluster.metadata();
    // A controller of the previous release could not read the command.
    if (!metadata.isOn(Feature.STREAM_DEFAULTS)) {
      throw new Problem(Problem.Kind.CONFLICT, Verdict.FEATURE_OFF.explanation());
    }
    if (edits.stream().map(SettingEdit::setting).distinct().count() < edits.size()) {
      throw Problem.badRequest("Give each setting only once.");
    }
    StreamRoutes.requireAcceptable(
        StreamDefaults.in(metadata).with(edits), Placer.defaultReplicas(metadata), metadata);
    new CommandSubmitter(cluster)
        .carryOut(
            exchange,
            new Command.AlterStreamDefaults(edits),
            Problem.badRequest("No such setting."));
  }
}
