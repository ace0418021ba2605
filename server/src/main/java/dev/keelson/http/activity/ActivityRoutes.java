package dev.keelson.http.activity;

import static java.util.Objects.requireNonNullElse;
import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.activity.ClientRow;
import dev.keelson.activity.ClientRow.State;
import dev.keelson.activity.ClientSearch;
import dev.keelson.activity.ClientSurvey;
import dev.keelson.activity.TrafficSurvey;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.groups.GroupTurns;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.mqtt.state.KeptSessions.Ending;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Feature;
import dev.keelson.status.StatusCollector;
import dev.keelson.status.streams.StreamView;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rates and sizes, the list of clients, and the two ways to send a client away. */
public record ActivityRoutes(
    Cluster cluster,
    StatusCollector collector,
    TrafficSurvey traffic,
    ClientSurvey clients,
    KeptSessions sessions,
    GroupTurns turns) {

  /** For one page's backlogs, every node is asked about at most so many partitions. */
  private static final int MAX_PARTITIONS = 5_000;

  private enum ClientOrder {
    NAME,
    RATE
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/traffic", Route.onCluster(DESCRIBE), this::rank)
            .taking("sort", "search", "limit"),
        Route.of("GET /v1/clients", Route.onCluster(DESCRIBE), turns.inTurn(this::list))
            .taking("search", "state", "sort", "after", "limit"),
        Route.of("DELETE /v1/clients/*", Route.onCluster(ALTER), this::disconnect)
            .taking("address"),
        Route.of("DELETE /v1/sessions/*", Route.onCluster(ALTER), this::endSession).judgingTags());
  }

  private void rank(Exchange exchange) {
    Request request = exchange.request();
    traffic.ask(
        requireNonNullElse(
            choice(request, "sort", TrafficSurvey.Order.values()), TrafficSurvey.Order.RATE),
        requireNonNullElse(request.parameter("search"), ""),
        (int) request.parameter("limit", 1, 30_000, 100),
        exchange::isAbandoned,
        view -> exchange.replyFromWorker(() -> Response.json(view.get())));
  }

  private static <E extends Enum<E>> @Nullable E choice(Request request, String name, E[] all) {
    String given = request.parameter(name);
    List<String> names =
        Arrays.stream(all).map(each -> each.name().toLowerCase(Locale.ROOT)).toList();
    if (given != null && !names.contains(given)) {
      throw Problem.badRequest(
          "%s is '%.100s'. Give one of %s.".formatted(name, given, String.join(", ", names)));
    }
    return given == null ? null : all[names.indexOf(given)];
  }

  private void list(Exchange exchange) {
    Request request = exchange.request();
    State state = choice(request, "state", State.values());
    var search =
        new ClientSearch(
            requireNonNullElse(request.parameter("search"), ""),
            false,
            state == null ? List.of(State.values()) : List.of(state),
            choice(request, "sort", ClientOrder.values()) == ClientOrder.RATE,
            keyOf(requireNonNullElse(request.parameter("after"), "")),
            (int) request.parameter("limit", 1, ClientSearch.MAX_LIMIT, 100));
    if (search.byRate() && !search.after().equals(ClientRow.Key.FIRST)) {
      throw Problem.badRequest("Rates change, so sort=rate has only one page.");
    }
    find(exchange, search, page -> replyWithBacklogs(exchange, page, !search.byRate()));
  }

  private void find(Exchange exchange, ClientSearch search, Consumer<ClientSurvey.Page> then) {
    // A request keeps its turn until it is answered, so it is never dropped.
    clients.find(search, () -> false, page -> exchange.offLoop(page, then));
  }

  private static ClientRow.Key keyOf(String after) {
    try {
      return after.isEmpty()
          ? ClientRow.Key.FIRST
          : ClientRow.Key.read(new Decoder(ByteBuffer.wrap(Base64.getUrlDecoder().decode(after))));
    } catch (IllegalArgumentException _) {
      throw Problem.badRequest("after is malformed. Give a page's next just as you got it.");
    }
  }

  private static String textOf(ClientRow.Key key) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(key.write(new Encoder()).toArray());
  }

  private void replyWithBacklogs(Exchange exchange, ClientSurvey.Page page, boolean isPaged) {
    var byName = new TreeMap<String, Topic>();
    int partitions = 0;
    for (ClientRow row : page.rows()) {
      for (long partitionId : row.subscriptions().offsets().keySet()) {
        Topic topic = cluster.metadata().topicOf(partitionId);
        if (topic != null && !topic.isHidden() && byName.put(topic.name(), topic) == null) {
          partitions += topic.partitions();
        }
      }
    }
    List<Topic> topics = List.copyOf(byName.values());
    String next = isPaged && page.hasMore() ? textOf(page.rows().getLast().key()) : null;
    if (partitions == 0 || partitions > MAX_PARTITIONS) {
      exchange.replyFromWorker(() -> render(page, next, List.of(), List.of()));
    } else {
      collector.describe(
          topics,
          () -> false,
          views -> exchange.replyFromWorker(() -> render(page, next, topics, views.get())));
    }
  }

  private static Response render(
      ClientSurvey.Page page, @Nullable String next, List<Topic> topics, List<StreamView> views) {
    var ends = new HashMap<Long, ClientList.Ends>();
    for (int i = 0; i < topics.size(); i++) {
      var stream = new ClientList.Ends(topics.get(i).partitionIds(), views.get(i));
      stream.partitionIds().forEach(partitionId -> ends.put(partitionId, stream));
    }
    List<ClientList.Entry> entries =
        page.rows().stream()
            .map(
                row ->
                    ClientList.Entry.of(
                        row,
                        ends.isEmpty()
                            ? null
                            : ClientList.backlogOf(row.subscriptions(), ends::get)))
            .toList();
    return Response.json(new ClientList(entries, page.total(), next, page.isComplete()));
  }

  private void disconnect(Exchange exchange) {
    String name = exchange.request().name();
    String address = requireNonNullElse(exchange.request().parameter("address"), "");
    Consumer<ClientSurvey.Disconnection> reply =
        done -> {
          if (done.disconnected() > 0) {
            exchange.reply(Response.json(done));
          } else if (done.complete()) {
            exchange.fail(
                noSuch(
                    address.isEmpty()
                        ? "No client is connected as"
                        : "The client may have reconnected. That address has no connection of",
                    name));
          } else {
            exchange.fail(
                new Problem(
                    Problem.Kind.OUTCOME_UNKNOWN, "A node did not answer, and no other has it."));
          }
        };
    exchange.recordFirst(
        () -> clients.disconnect(name, address, exchange.session().client(), reply));
  }

  /** A user's name may have a slash too, so the name is looked up, and not taken apart. */
  private void endSession(Exchange exchange) {
    EntityTag.requireGiven(
        exchange.request(),
        cluster.metadata(),
        Feature.WIDER_IF_MATCH,
        "Ending a session",
        "/v1/clients");
    List<String> tags = EntityTag.requiredBy(exchange.request());
    String name = exchange.request().name();
    find(
        exchange,
        ClientSearch.named(name, State.CONNECTED, State.AWAY),
        page -> {
          List<ClientRow> found =
              page.rows().stream().filter(row -> row.protocol() == Protocol.MQTT).toList();
          if (found.isEmpty()) {
            throw page.isComplete()
                ? noSuch("There is no MQTT session", name)
                : Problem.unavailable(
                    "A node did not answer or has just restarted, and no other has that session.");
          } else if (found.stream().map(row -> row.key().user()).distinct().count() > 1) {
            throw new Problem(Problem.Kind.CONFLICT, "Two users have a session of that name.");
          }
          ClientRow meant =
              found.stream()
                  .filter(row -> tags == null || tags.contains(ClientList.etagOf(row)))
                  .findFirst()
                  .orElseThrow(() -> Problem.changedSinceRead("the session"));
          exchange.recordFirst(() -> end(exchange, meant, tags == null ? 0 : meant.tag()));
        });
  }

  private void end(Exchange exchange, ClientRow row, long tag) {
    ClientRow.Key key = row.key();
    Consumer<Ending> reply =
        ending -> {
          switch (ending) {
            case ENDED -> exchange.reply(Response.noContent());
            case CHANGED -> exchange.fail(Problem.changedSinceRead("the session"));
            case UNKNOWN ->
                exchange.fail(
                    new Problem(
                        Problem.Kind.OUTCOME_UNKNOWN, "The session's node did not answer."));
          }
        };
    // A client that gave no id has a session that only its connection knows of.
    Consumer<Ending> close =
        ending -> {
          if (ending == Ending.ENDED && row.state() == State.CONNECTED && row.tag() == 0) {
            clients.disconnect(
                key.name(),
                key.address(),
                exchange.session().client(),
                done ->
                    reply.accept(
                        done.disconnected() > 0 || done.complete() ? ending : Ending.UNKNOWN));
          } else {
            reply.accept(ending);
          }
        };
    if (sessions.partitions() == 0) {
      close.accept(row.tag() == 0 ? Ending.ENDED : Ending.UNKNOWN);
    } else {
      sessions.end(new SessionName(key.user(), key.clientId()), tag, close);
    }
  }

  private static Problem noSuch(String what, String name) {
    return new Problem(
        Problem.Kind.NO_SUCH_CLIENT,
        "%s '%.300s'. Give USER/CLIENT-ID, as the list of clients has it.".formatted(what, name));
  }
}
