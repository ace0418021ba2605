package dev.keelson.http.groups;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.Groups;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.groups.GroupReport.Answers;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Partitions;
import dev.keelson.record.BatchValidator;
import dev.keelson.status.StatusCollector;
import dev.keelson.status.streams.StreamView;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** Listing, describing, resetting and deleting consumer groups. */
public final class GroupRoutes {

  /** Room for the offsets of some 10,000 partitions. */
  private static final int MAX_RESET_BYTES = 256 << 10;

  private static final Permission MONITORING = new Permission.OnCluster(DESCRIBE);

  /** Some groups, and the streams in which they have a position. */
  private record Reports(List<GroupReport> groups, List<Topic> topics) {}

  private final Loop loop;
  private final Cluster cluster;
  private final Groups groups;
  private final StatusCollector collector;
  private final OffsetFinder finder;
  private final GroupTurns turns;

  public GroupRoutes(
      Loop loop,
      Cluster cluster,
      Partitions partitions,
      Groups groups,
      StatusCollector collector,
      BatchValidator scanner) {
    this.loop = loop;
    this.turns = new GroupTurns(loop);
    this.cluster = cluster;
    this.groups = groups;
    this.collector = collector;
    this.finder = new OffsetFinder(partitions, scanner);
  }

  public List<Route> routes() {
    Function<String, Permission> toDescribe =
        name -> new Permission.Either(new Permission.OnGroup(DESCRIBE, name), MONITORING);
    return List.of(
        Route.of("GET /v1/groups", Route.onCluster(DESCRIBE), inTurn(this::list))
            .taking("prefix", "after", "limit"),
        Route.of("GET /v1/groups/*", toDescribe, inTurn(this::describe)),
        Route.of("DELETE /v1/groups/*", Route.onGroup(DELETE), inTurn(this::delete)).judgingTags(),
        Route.of("POST /v1/groups/*/reset", Route.onGroup(READ), inTurn(this::reset))
            .judgingTags()
            .withBodiesUpTo(MAX_RESET_BYTES));
  }

  private Consumer<Exchange> inTurn(Consumer<GroupClient> handler) {
    return turns.inTurn(exchange -> handler.accept(new GroupClient(groups, cluster, exchange)));
  }

  private void list(GroupClient client) {
    Consumer<GroupPager.Page> show =
        page ->
            replyWithLag(
                client.exchange(),
                page.groups(),
                views ->
                    Response.json(
                        new GroupList(
                            views.stream().map(GroupList.Entry::of).toList(),
                            page.total(),
                            page.next(),
                            page.complete())));
    new GroupPager(client, client.exchange().request(), show).start();
  }

  private void describe(GroupClient client) {
    readExisting(
        client,
        group -> {
          String tag = client.tagOf(group);
          replyWithLag(
              client.exchange(), List.of(group), views -> EntityTag.json(views.getFirst(), tag));
        });
  }

  private void delete(GroupClient client) {
    requireIfMatch(client.exchange(), "Deleting a group");
    groups.beginChange(client.exchange().request().name(), client.exchange().requester());
    Runnable deleted = () -> client.exchange().reply(Response.noContent());
    readExisting(
        client,
        answers -> {
          client.requireMatch(answers);
          client.delete(answers.group().groupId(), deleted);
        });
  }

  private void reset(GroupClient client) {
    Exchange exchange = client.exchange();
    String name = exchange.request().name();
    groups.beginChange(name, exchange.requester());
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), ResetRequest.class).checked(),
        request -> {
          if (request.dryRun()) {
            exchange.changesNothing();
          } else {
            requireIfMatch(exchange, "Resetting offsets");
          }
          read(client, new OffsetReset(loop, client, finder, name, request)::start);
        });
  }

  private void requireIfMatch(Exchange exchange, String change) {
    Request request = exchange.request();
    EntityTag.requireGiven(request, change, "/v1/groups/" + request.name());
  }

  private static void readExisting(GroupClient client, Consumer<Answers> done) {
    read(
        client,
        answers -> {
          if (!answers.exists()) {
            throw GroupClient.noSuchGroup(answers.group().groupId());
          }
          done.accept(answers);
        });
  }

  private static void read(GroupClient client, Consumer<Answers> done) {
    String name = client.exchange().request().name();
    client.read(name, done, error -> client.exchange().fail(GroupClient.notRead(name, error)));
  }

  /** Asks the leaders of the groups' streams where those end, and answers with the result. */
  private void replyWithLag(
      Exchange exchange, List<Answers> answers, Function<List<GroupView>, Response> answer) {
    List<Topic> topics = collector.topics();
    exchange.offLoop(
        () -> reports(answers, topics),
        reports ->
            // The question is never dropped as abandoned, because only an answer ends the turn.
            collector.describe(
                visible(exchange, reports.topics()),
                () -> false,
                streams ->
                    exchange.replyFromWorker(() -> answer.apply(views(reports, streams.get())))));
  }

  private static Reports reports(List<Answers> answers, List<Topic> topics) {
    Map<String, Topic> byName = topics.stream().collect(toMap(Topic::name, identity()));
    List<GroupReport> reports = answers.stream().map(a -> new GroupReport(a, byName)).toList();
    var used = GroupReport.streamsOf(reports).stream();
    return new Reports(
        reports, used.map(name -> Objects.requireNonNull(byName.get(name))).toList());
  }

  private static List<Topic> visible(Exchange exchange, List<Topic> topics) {
    return exchange.may(MONITORING)
        ? topics
        : topics.stream()
            .filter(topic -> exchange.may(new Permission.OnStream(DESCRIBE, topic.name())))
            .toList();
  }

  private static List<GroupView> views(Reports reports, List<StreamView> streams) {
    Map<String, StreamView> byName = streams.stream().collect(toMap(StreamView::name, identity()));
    return reports.groups().stream().map(report -> report.view(byName)).toList();
  }
}
