package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.door.FrontDoor;
import dev.keelson.door.GrowthCheck;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.StreamTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.schema.Feature;
import dev.keelson.status.StatusCollector;
import dev.keelson.status.Words;
import dev.keelson.status.streams.StreamList;
import dev.keelson.status.streams.StreamView;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creating, listing, describing, changing and deleting streams. */
public final class StreamRoutes {
  /** The body of a PUT. What it leaves out takes its default. */
  record CreateRequest(
      @Nullable Integer partitions,
      @Nullable Integer replicas,
      @Nullable Long retentionMillis,
      @Nullable Long retentionBytes,
      @Nullable Integer maxMessageBytes,
      @Nullable Map<String, @Nullable String> settings) {

    List<SettingEdit> edits() {
      return new AlterRequest(retentionMillis, retentionBytes, maxMessageBytes, settings).edits();
    }

    NewTopic named(String name, int defaultReplicas, Metadata metadata) {
      TopicSettings wanted = TopicSettings.DEFAULT.with(edits());
      requireAcceptable(
          wanted, replicas == null || replicas < 1 ? defaultReplicas : replicas, metadata);
      return new NewTopic(
          name,
          Objects.requireNonNullElse(partitions, 1),
          Objects.requireNonNullElse(replicas, NewTopic.DEFAULT_REPLICAS),
          wanted);
    }

    boolean isMetBy(Topic topic, Placement first, Metadata metadata) {
      int has = first.slots().size();
      TopicSettings wanted = StreamDefaults.edited(topic.settings(), edits(), metadata);
      return (partitions == null || partitions == topic.partitions())
          && (replicas == null || replicas == has || (replicas == 2 && has == 3))
          && Arrays.stream(TopicSetting.values())
              .allMatch(setting -> wanted.text(setting).equals(topic.settings().text(setting)));
    }
  }

  /**
   * The body of a PATCH. What it leaves out stays as it is.
   *
   * @param settings by Kafka's names. A null value is a reset.
   */
  record AlterRequest(
      @Nullable Long retentionMillis,
      @Nullable Long retentionBytes,
      @Nullable Integer maxMessageBytes,
      @Nullable Map<String, @Nullable String> settings) {

    List<SettingEdit> edits() {
      var edits =
          new ArrayList<>(SettingEdit.ofLimits(retentionMillis, retentionBytes, maxMessageBytes));
      if (settings != null) {
        settings.forEach((name, value) -> edits.add(edit(name, value)));
      }
      var named = EnumSet.noneOf(TopicSetting.class);
      for (SettingEdit edit : edits) {
        if (!named.add(edit.setting())) {
          throw Problem.badRequest("Give " + edit.setting() + " only once.");
        }
      }
      return edits;
    }

    private static SettingEdit edit(String name, @Nullable String value) {
      try {
        TopicSetting setting = TopicSetting.named(name);
        return value == null ? SettingEdit.reset(setting) : SettingEdit.set(setting, value);
      } catch (IllegalArgumentException e) {
        throw Problem.badRequest(String.valueOf(e.getMessage()));
      }
    }
  }

  /** The body of a PUT of the number of partitions. */
  record GrowRequest(int partitions) {}

  /** A setting that streams have, under Kafka's name for it. */
  record SettingDescription(String name, ConfigDef.Type type, String defaultValue) {}

  record CreateResponse(String name, int partitions, int replicas, boolean created) {}

  private final Cluster cluster;
  private final FrontDoor door;
  private final TopicLookup topics;
  private final CommandSubmitter commands;
  private final StatusCollector collector;

  public StreamRoutes(
      Cluster cluster, FrontDoor door, TopicLookup topics, StatusCollector collector) {
    this.door = door;
    this.cluster = cluster;
    this.topics = topics;
    this.commands = new CommandSubmitter(cluster);
    this.collector = collector;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/settings", Route.onCluster(DESCRIBE), StreamRoutes::listSettings),
        Route.of("GET /v1/streams", Route.onCluster(DESCRIBE), this::list)
            .taking("prefix", "search", "after", "limit"),
        Route.of("GET /v1/streams/*", StreamRoutes::toDescribe, this::describe),
        Route.of("PUT /v1/streams/*", Route.onStream(CREATE), this::create).judgingTags(),
        Route.of("PATCH /v1/streams/*", Route.onStream(ALTER_CONFIGS), ifMatch(this::alter))
            .judgingTags(),
        Route.of("PUT /v1/streams/*/partitions", Route.onStream(ALTER), ifMatch(this::grow))
            .judgingTags(),
        Route.of("DELETE /v1/streams/*/pins", Route.onCluster(ALTER), ifMatch(this::unpin))
            .judgingTags(),
        Route.of("DELETE /v1/streams/*", Route.onStream(DELETE), ifMatch(this::delete))
            .judgingTags()
            .taking("erase"));
  }

  /** A tag may come from a node whose metadata is newer. */
  private static Consumer<Exchange> ifMatch(Consumer<Exchange> change) {
    return exchange -> {
      if (StreamTag.requiredBy(exchange.request()) == null) {
        change.accept(exchange);
      } else {
        exchange.requireConfirmation(() -> change.accept(exchange));
      }
    };
  }

  /** Also has the controller refuse the change if the stream has had another since its If-Match. */
  private void requireChangeable(Exchange exchange, Topic topic) {
    TopicLookup.refuseInternal(topic);
    requireAsRead(exchange, topic);
  }

  private void requireAsRead(Exchange exchange, Topic topic) {
    StreamTag.requireSameStream(exchange.request(), topic);
    StreamTag tag = StreamTag.requiredBy(exchange.request());
    if (tag != null) {
      VersionTag.holdTo(exchange, cluster.metadata(), tag.version(), topic.name());
    }
  }

  /** Whoever may list all streams has seen the same there. */
  private static Permission toDescribe(String name) {
    return new Permission.Either(
        new Permission.OnStream(DESCRIBE, name), new Permission.OnCluster(DESCRIBE));
  }

  private void create(Exchange exchange) {
    String name = exchange.request().name();
    if (name.startsWith("__")) {
      throw Problem.badRequest("Names that begin with two underscores are Keelson's own.");
    }
    if (!Topic.isValidName(name)) {
      throw Problem.badRequest(Verdict.INVALID_NAME.explanation());
    }
    int defaultReplicas = Placer.defaultReplicas(cluster.metadata());
    exchange.offLoop(
        () -> read(exchange, name, defaultReplicas),
        creation -> {
          if (EntityTag.isGivenIn(exchange.request())) {
            exchange.requireConfirmation(() -> findExisting(exchange, creation));
          } else {
            commands.submit(
                exchange, new Command.CreateTopics(List.of(creation.topic())), creation.answer());
          }
        });
  }

  /** Any If-Match asks for a stream that exists, so such a PUT never creates one. */
  private void findExisting(Exchange exchange, Creation creation) {
    String name = exchange.request().name();
    Topic topic = cluster.metadata().topic(name);
    if (topic == null) {
      throw new Problem(Problem.Kind.PRECONDITION_FAILED, name + " does not exist.");
    }
    StreamTag.requireSameStream(exchange.request(), topic);
    creation.answer().accept(Verdict.ALREADY_EXISTS);
  }

  private record Creation(NewTopic topic, Consumer<Verdict> answer) {}

  /** A refusal is given only once the controller has noted it, so that no default follows it. */
  private Creation read(Exchange exchange, String name, int defaultReplicas) {
    try {
      CreateRequest wanted = Json.read(exchange.body().bytes(), CreateRequest.class);
      NewTopic topic = wanted.named(name, defaultReplicas, cluster.metadata());
      return new Creation(
          topic,
          verdict -> {
            if (verdict == Verdict.INVALID_SETTINGS) {
              throw Problem.badRequest(topic.whyInvalid(defaultReplicas, cluster.metadata()));
            }
            created(exchange, wanted, verdict);
          });
    } catch (Problem refusal) {
      return new Creation(
          NewTopic.refused(name),
          verdict ->
              exchange.fail(
                  verdict == Verdict.OVERTAKEN
                      ? Problem.unavailable(verdict.explanation())
                      : refusal));
    }
  }

  /** A device may send its PUT at every boot, so finding what it asked for is a success. */
  private void created(Exchange exchange, CreateRequest wanted, Verdict verdict) {
    String name = exchange.request().name();
    if (verdict != Verdict.ALREADY_EXISTS) {
      CommandSubmitter.expectDone(verdict, TopicLookup.noSuchStream(name));
    }
    Topic topic = cluster.metadata().topic(name);
    Placement first = topic == null ? null : cluster.metadata().placement(topic.partitionId(0));
    if (topic == null || first == null) {
      throw new Problem(Problem.Kind.CONFLICT, "Somebody deleted " + name + " meanwhile.");
    }
    boolean isNew = verdict == Verdict.DONE;
    if (!isNew && "*".equals(exchange.request().header("If-None-Match"))) {
      throw new Problem(Problem.Kind.PRECONDITION_FAILED, name + " exists already.");
    }
    if (!isNew && !wanted.isMetBy(topic, first, cluster.metadata())) {
      throw new Problem(Problem.Kind.CONFLICT, name + " exists already, with other settings.");
    }
    var answer = new CreateResponse(name, topic.partitions(), first.slots().size(), isNew);
    exchange.offLoop(
        () -> Response.json(isNew ? HttpResponseStatus.CREATED : HttpResponseStatus.OK, answer),
        exchange::reply);
  }

  private void alter(Exchange exchange) {
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), AlterRequest.class).edits(),
        edits -> {
          if (EntityTag.isGivenIn(exchange.request())
              || edits.stream().noneMatch(edit -> edit.setting().governsCleanup())) {
            topics.find(exchange, topic -> alter(exchange, topic, edits));
          } else {
            exchange.requireConfirmation(
                () -> topics.find(exchange, topic -> alterIfHarmless(exchange, topic, edits)));
          }
        });
  }

  /**
   * Settings that keep as much as the present ones need no If-Match, while those stay as they are.
   */
  private void alterIfHarmless(Exchange exchange, Topic topic, List<SettingEdit> edits) {
    Command command = alteration(exchange, topic, edits);
    Metadata metadata = cluster.metadata();
    if (!StreamDefaults.edited(topic.settings(), edits, metadata).keepsAsMuchAs(topic.settings())) {
      requireIfMatch(exchange, "Making a stream keep less");
    } else {
      if (!PausedCleanup.keepsAsMuchAfter(edits, topic, metadata)) {
        EntityTag.requireGiven(
            exchange.request(),
            metadata,
            Feature.WIDER_IF_MATCH,
            "Ending a stream's pause of cleanup",
            "/v1/streams/" + topic.name());
      }
      exchange.onlyIfUnchangedSince(metadata.version());
    }
    commands.carryOut(exchange, command, TopicLookup.noSuchStream(topic.name()));
  }

  private void requireIfMatch(Exchange exchange, String change) {
    Request request = exchange.request();
    EntityTag.requireGiven(request, change, "/v1/streams/" + request.name());
  }

  private void alter(Exchange exchange, Topic topic, List<SettingEdit> edits) {
    commands.carryOut(
        exchange, alteration(exchange, topic, edits), TopicLookup.noSuchStream(topic.name()));
  }

  private Command alteration(Exchange exchange, Topic topic, List<SettingEdit> edits) {
    requireChangeable(exchange, topic);
    requireAcceptable(
        StreamDefaults.edited(topic.settings(), edits, cluster.metadata()),
        topic.fewestReplicas(cluster.metadata()::placement),
        cluster.metadata());
    return new Command.AlterSettings(topic.id(), topic.settings().withoutWithstood(edits));
  }

  /** The controller checks again, but its verdict cannot name the setting. */
  static void requireAcceptable(TopicSettings settings, int replicas, Metadata metadata) {
    String objection = settings.objection(replicas, metadata);
    if (objection != null) {
      throw Problem.badRequest(objection);
    }
  }

  private void unpin(Exchange exchange) {
    topics.find(
        exchange,
        topic -> {
          requireAsRead(exchange, topic);
          commands.carryOut(
              exchange, new Command.Unpin(topic.id()), TopicLookup.noSuchStream(topic.name()));
        });
  }

  private void grow(Exchange exchange) {
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), GrowRequest.class),
        wanted -> topics.find(exchange, topic -> grow(exchange, topic, wanted.partitions())));
  }

  private void grow(Exchange exchange, Topic topic, int total) {
    requireChangeable(exchange, topic);
    GrowthCheck.run(
        door,
        topic,
        total,
        refusal -> {
          if (refusal == null) {
            exchange.attempt(() -> addPartitions(exchange, topic, total));
          } else if (refusal.error() == Errors.INVALID_PARTITIONS) {
            exchange.fail(new Problem(Problem.Kind.CONFLICT, refusal.message()));
          } else {
            exchange.fail(Problem.unavailable(refusal.message()));
          }
        });
  }

  /** Finding that many partitions is a success, so that a request can be repeated. */
  private void addPartitions(Exchange exchange, Topic topic, int total) {
    commands.submit(
        exchange,
        new Command.AddPartitions(topic.id(), total),
        verdict -> {
          Topic now = cluster.metadata().topic(topic.name());
          if (verdict != Verdict.INVALID_PARTITIONS || now == null || total > now.partitions()) {
            CommandSubmitter.expectDone(verdict, TopicLookup.noSuchStream(topic.name()));
          } else if (now.partitions() != total) {
            throw Problem.badRequest(
                "%s has %s, and their number can only grow."
                    .formatted(now.name(), Words.count(now.partitions(), "partition")));
          }
          exchange.reply(Response.noContent());
        });
  }

  /** A request that is repeated says whether the deletion is still pending. */
  private void delete(Exchange exchange) {
    requireIfMatch(exchange, "Deleting a stream");
    String name = exchange.request().name();
    if (cluster.metadata().topic(name) != null) {
      deleteIfFound(exchange, name);
    } else {
      exchange.requireConfirmation(() -> deleteIfFound(exchange, name));
    }
  }

  private void deleteIfFound(Exchange exchange, String name) {
    Topic topic = cluster.metadata().topic(name);
    if (topic == null) {
      confirmDeletion(exchange, name, Verdict.NOT_FOUND);
    } else {
      requireChangeable(exchange, topic);
      boolean erases = exchange.request().flag("erase");
      if (erases) {
        exchange.require(new Permission.OnCluster(ALTER));
      }
      commands.submit(
          exchange,
          new Command.DeleteTopics(List.of(topic.id()), erases),
          verdict -> confirmDeletion(exchange, name, verdict));
    }
  }

  private void confirmDeletion(Exchange exchange, String name, Verdict verdict) {
    Problem missing = TopicLookup.noSuchStream(name);
    if (verdict != Verdict.NOT_FOUND) {
      CommandSubmitter.expectDone(verdict, missing);
    }
    // If the name has been given out again, the deletion is done.
    long version = cluster.metadata().topic(name) == null ? cluster.metadata().version() : -1;
    commands.onceHeard(
        exchange,
        pending -> pending.awaitedFor(name, version),
        () -> {
          CommandSubmitter.expectDone(verdict, missing);
          exchange.reply(Response.noContent());
        });
  }

  /** Readers and operators need a description while the controller is away, too. */
  private void describe(Exchange exchange) {
    Runnable unconfirmed = () -> describe(exchange, StreamView::asPossiblyStale);
    LeaderAndEpoch controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    if (controller != null && cluster.isUp(controller.node())) {
      exchange.awaitConfirmation(() -> describe(exchange, view -> view), unconfirmed);
    } else {
      unconfirmed.run();
    }
  }

  private void describe(Exchange exchange, UnaryOperator<StreamView> mark) {
    topics.find(
        exchange,
        topic -> {
          String tag = new StreamTag(topic.id().toString(), cluster.metadata().version()).text();
          collector.describe(
              List.of(topic),
              exchange::isAbandoned,
              views ->
                  exchange.replyFromWorker(
                      () -> EntityTag.json(mark.apply(views.get().getFirst()), tag)));
        });
  }

  private void list(Exchange exchange) {
    exchange.requireConfirmation(() -> listConfirmed(exchange));
  }

  private void listConfirmed(Exchange exchange) {
    Request request = exchange.request();
    String prefix = Objects.requireNonNullElse(request.parameter("prefix"), "");
    String search = Objects.requireNonNullElse(request.parameter("search"), "");
    String after = Objects.requireNonNullElse(request.parameter("after"), "");
    int limit = (int) request.parameter("limit", 1, 500, 100);
    List<Topic> all = collector.topics();
    exchange.offLoop(
        () -> StreamList.Selection.of(all, prefix, search, after, limit),
        page ->
            collector.describe(
                page.topics(),
                exchange::isAbandoned,
                views -> reply(exchange, () -> page.listing(views.get()))));
  }

  private static void listSettings(Exchange exchange) {
    reply(
        exchange,
        () ->
            Map.of(
                "settings",
                Arrays.stream(TopicSetting.values())
                    .map(
                        each -> new SettingDescription(each.key(), each.type(), each.defaultText()))
                    .toList()));
  }

  private static void reply(Exchange exchange, Supplier<Object> view) {
    exchange.replyFromWorker(() -> Response.json(view.get()));
  }
}
