package dev.keelson.door;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.Refusal;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A simulated cluster with the stream "scans", whose messages are written {@code KEY=TEXT}. */
final class KeyedStream {

  final Simulation cluster;

  /** A stream that {@code isOld} was made below level 6. */
  KeyedStream(long seed, int nodes, int partitions, boolean isOld) {
    cluster =
        Simulation.setup(nodes)
            .seed(seed)
            .start()
            .withTopics(
                List.of(new Command.NewTopic("scans", partitions, 3, TopicSettings.DEFAULT)));
    if (isOld) {
      Stories.unlinkProducerKeys(cluster, "scans");
    }
  }

  KeyedStream(Simulation withTheStream) {
    cluster = withTheStream;
  }

  Topic topic() {
    return requireNonNull(cluster.metadata().topic("scans"));
  }

  void growTo(int partitions) {
    cluster.submit(new Command.AddPartitions(topic().id(), partitions));
    cluster.runFor(seconds(1));
  }

  /** The refusal that an operator would get, if any. */
  Optional<Refusal> checkGrowthTo(int partitions) {
    var answers = new ArrayList<Optional<Refusal>>();
    SimNode node = cluster.node(2);
    node.loop()
        .execute(
            () ->
                GrowthCheck.run(
                    node.door(),
                    topic(),
                    partitions,
                    each -> answers.add(Optional.ofNullable(each))));
    cluster.await("the check", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  /** One connection. An answer is an {@link Outcome} or a {@link Refusal}. */
  final class Client {
    private final SimNode node;
    private final long processId;
    private final ClientSession session;
    boolean mayRenumber;

    Client(SimNode node) {
      this.node = node;
      processId = node.processId();
      session = node.door().connect(false);
    }

    boolean isOpen() {
      return node.isRunning() && node.processId() == processId;
    }

    Object publish(int sequence, String... messages) {
      var answers = new ArrayList<>();
      send(Numbering.of("user", "truck", sequence), List.of(messages), answers::add);
      cluster.await("an answer", () -> !answers.isEmpty());
      return answers.getFirst();
    }

    void send(Numbering numbers, List<String> messages, Consumer<Object> done) {
      node.<Object>request(
          (_, reply) -> new Request(session, numbers, messages, mayRenumber, reply).start(),
          new Outcome.Unknown(),
          done);
    }
  }

  Client connect(int node) {
    return new Client(cluster.node(node));
  }

  private static final class Request extends MessagePublication {
    private final List<String> texts;
    private final boolean mayRenumber;
    private final Consumer<Object> reply;

    Request(
        ClientSession session,
        Numbering numbers,
        List<String> texts,
        boolean mayRenumber,
        Consumer<Object> reply) {
      super(session, Rights.ALL, "scans", OfferedBatch.ANY_PARTITION, numbers);
      this.texts = texts;
      this.mayRenumber = mayRenumber;
      this.reply = reply;
    }

    @Override
    protected boolean mayRenumber() {
      return mayRenumber;
    }

    @Override
    protected List<SimpleRecord> messages() {
      long nowMillis = session.door().wallMillis.getAsLong();
      return texts.stream()
          .map(
              text ->
                  new SimpleRecord(nowMillis, keyOf(text).getBytes(UTF_8), text.getBytes(UTF_8)))
          .toList();
    }

    @Override
    protected void onOutcome(Outcome outcome, int duplicates) {
      reply.accept(outcome);
    }

    @Override
    protected void onRefusal(Refusal refusal) {
      reply.accept(refusal);
    }

    @Override
    protected void attempt(Runnable step) {
      step.run();
    }

    @Override
    protected void onWait() {}

    @Override
    protected void onInOrder() {}
  }

  static String keyOf(String message) {
    return message.substring(0, message.indexOf('='));
  }

  List<String> readAll() {
    var all = new ArrayList<String>();
    for (int partition = 0; partition < topic().partitions(); partition++) {
      all.addAll(read(partition));
    }
    return all;
  }

  List<String> read(int partition) {
    var texts = new ArrayList<String>();
    long id = topic().partitionId(partition);
    for (long offset = 0; ; ) {
      long from = offset;
      var results = new ArrayList<ReadResult>();
      cluster
          .leaderOf(id)
          .<ReadResult>request(
              (core, reply) -> core.partitions().read(id, from, 1 << 20, 0, reply),
              new ReadResult.Unavailable(),
              results::add);
      cluster.await("a read", () -> !results.isEmpty());
      if (results.getFirst() instanceof ReadResult.OutOfRange range) {
        offset = range.startOffset();
      } else if (results.getFirst() instanceof ReadResult.Batches read) {
        read.batches()
            .forEach(
                batch ->
                    RecordReader.forEachValue(
                        batch, value -> texts.add(UTF_8.decode(value).toString())));
        offset =
            read.batches().isEmpty() ? offset : RecordBatches.offsetAfter(read.batches().getLast());
        if (offset >= read.endOffset()) {
          return texts;
        }
      }
      cluster.runFor(millis(10));
    }
  }
}
