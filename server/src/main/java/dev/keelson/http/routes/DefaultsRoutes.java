package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Route;
import dev.keelson.schema.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Shows and changes the settings that new streams get. */
public record DefaultsRoutes(Cluster cluster) {
  record View(Map<String, String> settings) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/defaults", Route.onCluster(DESCRIBE_CONFIGS), this::show),
        Route.of("PATCH /v1/defaults", Route.onCluster(ALTER_CONFIGS), this::change).judgingTags(),
        Route.of("DELETE /v1/defaults", Route.onCluster(ALTER_CONFIGS), this::removeAll)
            .judgingTags());
  }

  private void show(Exchange exchange) {
    exchange.requireConfirmation(
        () -> {
          TopicSettings defaults = StreamDefaults.in(cluster.metadata());
          String tag = VersionTag.of(cluster.metadata());
          exchange.replyFromWorker(() -> EntityTag.json(new View(defaults.byName()), tag));
        });
  }

  private void change(Exchange exchange) {
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), StreamRoutes.AlterRequest.class).edits(),
        edits -> change(exchange, edits));
  }

  private void removeAll(Exchange exchange) {
    change(exchange, Arrays.stream(TopicSetting.values()).map(SettingEdit::reset).toList());
  }

  private void change(Exchange exchange, List<SettingEdit> edits) {
    VersionTag.obey(
        exchange,
        cluster::metadata,
        "A default",
        () -> exchange.requireConfirmation(() -> submit(exchange, edits)));
  }

  /**
   * Defaults that keep as much as the present ones need no If-Match, while those stay as they are.
   */
  private void submit(Exchange exchange, List<SettingEdit> edits) {
    Metadata metadata = cluster.metadata();

    TopicSettings before = StreamDefaults.in(metadata);
    TopicSettings after = before.with(edits);
    StreamRoutes.requireAcceptable(after, Placer.defaultReplicas(metadata), metadata);
    if (!after.keepsAsMuchInEachSettingAs(before)) {
      EntityTag.requireGiven(
          exchange.request(),
          metadata,
          Feature.WIDER_IF_MATCH,
          "Making new streams keep less",
          "/v1/defaults");
    } else if (!EntityTag.isGivenIn(exchange.request())) {
      exchange.onlyIfUnchangedSince(metadata.version());
    }
    new CommandSubmitter(cluster)
        .carryOut(
            exchange,
            new Command.AlterStreamDefaults(edits),
            Problem.badRequest("No such setting."));
  }
}
