package dev.keelson.activity;

import dev.keelson.activity.ClientRow.State;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.door.ConnectedClient;
import dev.keelson.door.ConnectedClients;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.status.StatusCollector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.collections.MutableInteger;

/**
 * Finds clients on all nodes, or disconnects them. There is no index: each node walks its own, a
 * slice in each cycle, and answers with one page.
 */
public final class ClientSurvey {
  private static final byte LIST = 17;
  private static final byte DISCONNECT = 18;
  private static final int MAX_GATHERING = 16;

  /**
   * A page of clients.
   *
   * @param total how many match, on all pages
   * @param isComplete false if some could not be looked at
   */
  public record Page(List<ClientRow> rows, long total, boolean hasMore, boolean isComplete) {}

  /** {@code complete} is false if a node did not answer. */
  public record Disconnection(int disconnected, boolean complete) {}

  private final Loop loop;
  private final Cluster cluster;
  private final StatusCollector collector;
  private final ConnectedClients clients;
  private final KeptSessions sessions;
  private int gathering;

  /** The connections that wait to hear how a disconnection went, and so are spared by it. */
  private final Set<ConnectedClient> askers = new HashSet<>();

  public ClientSurvey(
      Loop loop,
      Cluster cluster,
      StatusCollector collector,
      ConnectedClients clients,
      KeptSessions sessions) {
    this.loop = loop;
    this.cluster = cluster;
    this.collector = collector;
    this.clients = clients;
    this.sessions = sessions;
    collector.answer(LIST, this::decodeSearch);
    collector.answer(DISCONNECT, this::decodeDisconnection);
  }

  /** The supplier is for another thread. */
  public void find(ClientSearch search, BooleanSupplier abandoned, Consumer<Supplier<Page>> done) {
    int nodes = cluster.metadata().nodes().size();
    int partitions = search.states().equals(List.of(State.CONNECTED)) ? 0 : sessions.partitions();
    collector.ask(
        LIST,
        search.write(new Encoder()),
        abandoned,
        answers -> done.accept(() -> merge(search, answers, nodes, partitions)));
  }

  private static Page merge(ClientSearch search, List<ByteBuffer> all, int nodes, int partitions) {
    var answers = new ArrayList<NodeClients.Answer>();
    var first = new FirstRows<Boolean>(search);
    for (ByteBuffer each : all) {
      NodeClients.Answer answer = NodeClients.Answer.decode(each);
      answer.rows().forEach(row -> first.keep(row, true));
      answers.add(answer.withoutRows());
    }
    return new Page(
        first.rows().keySet().stream().limit(search.limit()).toList(),
        answers.stream().mapToLong(NodeClients.Answer::total).sum(),
        first.rows().size() > search.limit(),
        answers.stream().filter(NodeClients.Answer::isWhole).count() >= nodes
            && answers.stream().mapToInt(NodeClients.Answer::partitions).sum() >= partitions
            && haveAllHoldersAnswered(answers));
  }

  /** The sessions that a dead process held are listed by nobody until its lease has run out. */
  private static boolean haveAllHoldersAnswered(List<NodeClients.Answer> answers) {
    Set<Long> runs = answers.stream().map(NodeClients.Answer::run).collect(Collectors.toSet());
    return runs.contains(0L) || answers.stream().allMatch(each -> runs.containsAll(each.holders()));
  }

  private ClusterQuery.Answer decodeSearch(ByteBuffer question) {
    ClientSearch search = ClientSearch.read(new Decoder(question));
    return reply -> gather(search, reply);
  }

  /** Many nodes may ask at once. One that gets no answer calls its page incomplete. */
  private void gather(ClientSearch search, Consumer<ByteBuffer> reply) {
    if (gathering == MAX_GATHERING) {
      reply.accept(ByteBuffer.allocate(0));
      return;
    }
    gathering++;
    Consumer<ByteBuffer> done =
        answer -> {
          gathering--;
          reply.accept(answer);
        };
    new NodeClients(loop, cluster.self(), search, done).gather(clients, sessions);
  }

  /** Closes the connections with this name: all of them, or only that from {@code address}. */
  public void disconnect(
      String name, String address, ConnectedClient asker, Consumer<Disconnection> done) {
    int nodes = cluster.metadata().nodes().size();
    askers.add(asker);
    collector.ask(
        DISCONNECT,
        new Encoder().text(name).text(address).end(),
        () -> false,
        answers -> {
          askers.remove(asker);
          done.accept(
              new Disconnection(
                  answers.stream().mapToInt(each -> new Decoder(each).integer()).sum(),
                  answers.size() >= nodes));
        });
  }

  private ClusterQuery.Answer decodeDisconnection(ByteBuffer question) {
    var in = new Decoder(question);
    ClientSearch search = ClientSearch.named(in.text(), State.CONNECTED);
    String address = in.end(in.text());
    return reply -> {
      var count = new MutableInteger();
      Slices.forEach(
          loop,
          clients.all(),
          client -> {
            if (search.matches(ClientRow.of(client, cluster.self()))
                && !askers.contains(client.client())
                && (address.isEmpty() || address.equals(client.listing().address()))) {
              count.increment();
              client.listing().connection().disconnect();
            }
          },
          () -> reply.accept(new Encoder().number(count.get()).end().written()));
    };
  }
}
