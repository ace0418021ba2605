package dev.keelson.activity;

import dev.keelson.door.ConnectedClient.Connection;
import dev.keelson.door.ConnectedClients;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.mqtt.state.KeptSessions.Kept;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One node's answer to a {@link ClientSearch}, as it is gathered from the node's loops. */
final class NodeClients {
  /** A shard that is stuck must not keep an operator from seeing the rest. */
  private static final long PATIENCE_NANOS = Nanos.seconds(2);

  /**
   * The answer.
   *
   * @param partitions of MQTT's state that it covers
   * @param run its process, or 0 if its release does not say
   * @param holders the processes that hold sessions in those partitions
   */
  record Answer(
      List<ClientRow> rows,
      long total,
      int partitions,
      boolean isWhole,
      long run,
      List<Long> holders) {
    Answer withoutRows() {
      return new Answer(List.of(), total, partitions, isWhole, run, holders);
    }

    static Answer decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      return in.end(
          new Answer(
              in.list(() -> ClientRow.read(in)),
              in.number(),
              in.integer(),
              in.flag(),
              in.tagged(1, in::bits, 0L),
              in.tagged(2, () -> in.list(in::bits), List.of())));
    }
  }

  private final Loop loop;
  private final int self;
  private final ClientSearch search;
  private final Consumer<ByteBuffer> reply;
  private final FirstRows<Boolean> page;
  private final Loop.Timer deadline;
  private final Set<Long> holders = new TreeSet<>();
  private long run;
  private long total;
  private int partitions;
  private int awaited = 1;
  private boolean hasReplied;

  NodeClients(Loop loop, int self, ClientSearch search, Consumer<ByteBuffer> reply) {
    this.loop = loop;
    this.self = self;
    this.search = search;
    this.reply = reply;
    page = new FirstRows<>(search);
    deadline = loop.schedule(PATIENCE_NANOS, this::reply);
  }

  void gather(ConnectedClients clients, KeptSessions sessions) {
    run = sessions.run();
    if (search.states().stream().anyMatch(state -> state != ClientRow.State.CONNECTED)) {
      awaited += sessions.survey(Visitor::new);
    }
    var connected = new FirstRows<Connection>(search);
    Slices.forEach(
        loop,
        clients.all(),
        client -> connected.offer(ClientRow.of(client, self), client.listing().connection()),
        () -> {
          awaited += connected.rows().size();
          connected
              .rows()
              .forEach(
                  (row, connection) ->
                      connection.describe(
                          found -> loop.execute(() -> add(List.of(row.with(found)), 0, 0))));
          add(List.of(), connected.total(), 0);
        });
  }

  /** It runs on a shard. */
  private final class Visitor implements KeptSessions.Visitor {
    private final FirstRows<Kept> kept = new FirstRows<>(search);
    private final long nowMillis = loop.wallMillis();
    private final List<Long> runs = new ArrayList<>();

    @Override
    public void onHolder(long run) {
      runs.add(run);
    }

    @Override
    public void visit(Kept one) {
      kept.offer(ClientRow.of(one, self, nowMillis), one);
    }

    @Override
    public void end(boolean isWhole) {
      List<ClientRow> rows =
          kept.rows().entrySet().stream()
              .map(each -> each.getKey().with(each.getValue().subscriptions().get()))
              .toList();
      loop.execute(
          () -> {
            holders.addAll(runs);
            add(rows, kept.total(), isWhole ? 1 : 0);
          });
    }
  }

  private void add(List<ClientRow> rows, long matches, int wholePartitions) {
    rows.forEach(row -> page.keep(row, true));
    total += matches;
    partitions += wholePartitions;
    if (--awaited == 0) {
      reply();
    }
  }

  private void reply() {
    deadline.cancel();
    if (!hasReplied) {
      hasReplied = true;
      var out = new Encoder();
      out.list(page.rows().keySet(), row -> row.write(out));
      out.number(total).number(partitions).flag(awaited == 0).ignorable(1, run, 0L, out::bits);
      reply.accept(
          out.ignorable(2, holders.isEmpty(), true, _ -> out.list(holders, out::bits))
              .end()
              .written());
    }
  }
}
