package dev.keelson.sim.keys;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.keys.Ending;
import dev.keelson.keys.KeyAnswer;
import dev.keelson.keys.KeyCursor;
import dev.keelson.keys.KeyMessage;
import dev.keelson.keys.KeyQuestion;
import dev.keelson.keys.KeyReads;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.record.Home;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.transactions.TransactionWorkload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Publishes with keys, some far busier than others, and keeps asking any node about them.
 *
 * <ul>
 *   <li>{@code scans} keeps everything, and gains partitions. Half its keys are placed as Keelson
 *       does, with timestamps in any order. The others go anywhere, with rising timestamps.
 *   <li>{@code parcels} is compacted, has tombstones, and gains partitions too.
 *   <li>The table of the {@link TransactionWorkload} is compacted, and written in transactions.
 * </ul>
 */
public final class KeyWorkload {
  private static final String SCANS = "scans";
  private static final String PARCELS = "parcels";
  private static final int KEYS = 60;
  private static final int MAX_SEARCHES = 12;
  private static final long MAX_TIME_MILLIS = 1_000_000;

  private final Simulation simulation;
  private final TransactionWorkload transactions;
  private final BooleanSupplier mayHaveLostData;
  private final Dice dice;
  private final Map<Integer, KeyReads> reads = new HashMap<>();
  private final List<KeyModel> models = new ArrayList<>();
  private long risingMillis;
  private int searches;
  private int checked;
  private int resumed;
  private boolean isStopped;

  public KeyWorkload(
      Simulation simulation, TransactionWorkload transactions, BooleanSupplier mayHaveLostData) {
    this.simulation = simulation;
    this.transactions = transactions;
    this.mayHaveLostData = mayHaveLostData;
    dice = new Dice(simulation.scheduler.newRandom());
    simulation.onEachProcess(this::open);
    var compacted =
        TopicSettings.DEFAULT.with(
            List.of(
                SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
                SettingEdit.set(TopicSetting.DELETE_RETENTION_MS, dice.scaled(1, 3_000)),
                SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0.0),
                SettingEdit.set(TopicSetting.SEGMENT_MS, dice.scaled(50, 2_000))));
    simulation.withTopics(
        List.of(
            new Command.NewTopic(SCANS, 2, 3, new TopicSettings(-1, -1, 1 << 20, false)),
            new Command.NewTopic(PARCELS, 2, 3, compacted)));
    for (int i = 0; i < KEYS; i++) {
      models.add(new KeyModel(SCANS, "k" + i));
      models.add(new KeyModel(PARCELS, "k" + i));
    }
    repeat(millis(12), this::publish);
    repeat(millis(40), this::ask);
    repeat(seconds(4), this::addPartitions);
  }

  /** Slow scanners make calls run out of budget, and a small index makes it forget. */
  private void open(SimNode node) {
    var core = node.core();
    var loop = node.loop();
    long scanNanos = dice.scaled(millis(1) / 10, millis(300));
    reads.put(
        node.id(),
        new KeyReads(
            loop,
            core.rpcOf(loop),
            core.partitions(),
            core.cluster(),
            task -> loop.schedule(scanNanos, task),
            MemoryAccount.unlimited(),
            dice.scaled(2 << 10, 1 << 20)));
  }

  private void repeat(long meanGapNanos, Runnable task) {
    simulation.after(
        dice.gap(meanGapNanos),
        () -> {
          if (!isStopped) {
            task.run();
            repeat(meanGapNanos, task);
          }
        });
  }

  private Topic topic(String name) {
    return requireNonNull(simulation.metadata().topic(name));
  }

  private void addPartitions() {
    Topic topic = topic(dice.chance(0.7) ? SCANS : PARCELS);
    if (topic.partitions() < 6) {
      var add = new Command.AddPartitions(topic.id(), topic.partitions() + dice.between(1, 2));
      dice.pick(simulation.nodes())
          .<CommandResult>request(
              (core, reply) -> core.cluster().submit(Actor.KEELSON, add, reply),
              new CommandResult.Unknown(),
              _ -> {});
    }
  }

  private void publish() {
    int number = (int) dice.scaled(1, models.size()) - 1;
    KeyModel model = models.get(number);
    if (model.isBusy()) {
      return;
    }
    Topic topic = topic(model.stream);
    boolean strays = model.stream.equals(SCANS) && number % 4 == 0;
    int partition =
        strays
            ? dice.below(topic.partitions())
            : Home.of(model.key.getBytes(UTF_8), topic.partitions()).partition();
    int count = dice.between(1, 3);
    var publish = new Publish(simulation, topic.partitionId(partition), null, count);
    publish.timeMillis = strays ? risingMillis += 100 : dice.below((int) MAX_TIME_MILLIS);
    var isDuringGrowth =
        new MutableBoolean(
            !simulation.nodes().stream().allMatch(node -> node.isRunning() && knows(node, topic)));
    publish.whenAnswered(
        _ ->
            isDuringGrowth.set(
                isDuringGrowth.get() || topic(model.stream).partitions() != topic.partitions()));
    var values = new ArrayList<byte[]>();
    for (int place = 0; place < count; place++) {
      boolean deletes = model.stream.equals(PARCELS) && dice.chance(0.15);
      String text =
          SimBatches.keyed(model.key)
              + (deletes ? "" : model.writes.size() + "x".repeat((int) dice.scaled(1, 2_000)));
      values.add(text.getBytes(UTF_8));
      model.writes.add(
          new KeyModel.Write(
              partition, publish, place, deletes ? null : text, isDuringGrowth::get));
    }
    publish.send(dice.pick(simulation.nodes()), values);
  }

  private static boolean knows(SimNode node, Topic topic) {
    Topic known = node.metadata().topic(topic.name());
    return known != null && known.partitions() == topic.partitions();
  }

  private void ask() {
    if (searches >= MAX_SEARCHES) {
      return;
    } else if (dice.chance(0.25)) {
      askAboutTransactions();
    } else if (dice.chance(0.6)) {
      askLatest(dice.pick(models));
    } else {
      askHistory(dice.pick(models));
    }
  }

  private void askAboutTransactions() {
    String id = dice.pick(TransactionWorkload.IDS);
    long committed = transactions.lastStep(id, true);
    begin(
        TransactionWorkload.TABLE,
        KeyQuestion.latest(id, id.getBytes(UTF_8)),
        (found, _) -> {
          long step = found.isEmpty() ? 0 : stepOf(found.getFirst());
          if (step < committed || step > transactions.lastStep(id, false)) {
            throw new AssertionError(
                "%s had committed step %d, and a read gives %d".formatted(id, committed, step));
          }
        });
  }

  private static long stepOf(KeyMessage message) {
    String text = UTF_8.decode(requireNonNull(message.fields().value())).toString();
    return Long.parseLong(text.substring(text.indexOf('=') + 1));
  }

  private void askLatest(KeyModel model) {
    long askedNanos = simulation.nanos();
    begin(
        model.stream,
        KeyQuestion.latest("ann", model.key.getBytes(UTF_8)),
        (found, last) -> model.checkLatest(askedNanos, found, last.isAmbiguous(), hasMoved(model)));
  }

  private boolean hasMoved(KeyModel model) {
    return KeyReads.homesOf(topic(model.stream), model.key.getBytes(UTF_8)).size() > 1
        && !topic(model.stream).earlierCounts().isEmpty();
  }

  private void askHistory(KeyModel model) {
    long askedNanos = simulation.nanos();
    long from = dice.chance(0.5) ? Long.MIN_VALUE : dice.below((int) MAX_TIME_MILLIS / 2);
    long to = dice.chance(0.5) ? Long.MAX_VALUE : dice.below((int) MAX_TIME_MILLIS);
    ByteBuffer key = ByteBuffer.wrap(model.key.getBytes(UTF_8));
    begin(
        model.stream,
        new KeyQuestion(
            "bob", key, KeyQuestion.Kind.HISTORY, from, to, (int) dice.scaled(5, 5_000)),
        (found, _) ->
            model.checkHistory(askedNanos, from, to, model.stream.equals(PARCELS), found));
  }

  private void begin(
      String stream, KeyQuestion question, BiConsumer<List<KeyMessage>, KeyAnswer> check) {
    searches++;
    call(stream, question, null, new ArrayList<>(), check);
  }

  /** Each call may go through another node, and has the cursor as a client would: as text. */
  private void call(
      String stream,
      KeyQuestion question,
      @Nullable String cursor,
      List<KeyMessage> found,
      BiConsumer<List<KeyMessage>, KeyAnswer> check) {
    SimNode via = dice.pick(simulation.nodes());
    Topic topic = topic(stream);
    via.<Optional<KeyAnswer>>request(
        (_, reply) ->
            requireNonNull(reads.get(via.id()))
                .search(
                    topic,
                    IntStream.range(0, topic.partitions()).boxed().toList(),
                    question,
                    cursor == null ? null : KeyCursor.parse(cursor),
                    answer -> reply.accept(Optional.of(answer))),
        Optional.empty(),
        answer -> {
          answer.ifPresent(each -> found.addAll(each.messages()));
          if (answer.filter(each -> each.ending() == Ending.COMPLETE).isEmpty()) {
            String next = answer.map(KeyAnswer::cursor).map(KeyCursor::text).orElse(cursor);
            resumed++;
            simulation.after(
                dice.scaled(millis(1), millis(500)),
                () -> call(stream, question, next, found, check));
            return;
          }
          searches--;
          if (!mayHaveLostData.getAsBoolean()) {
            check.accept(found, answer.orElseThrow());
            checked++;
          }
        });
  }

  /** Once the cluster is healed: every search must end, and so must one for each key. */
  public void finish() {
    isStopped = true;
    awaitSearches();
    for (KeyModel model : models) {
      askLatest(model);
      if (searches >= MAX_SEARCHES) {
        awaitSearches();
      }
    }
    awaitSearches();
    simulation.trace.add(
        "", () -> checked + " reads were checked, and " + resumed + " calls resumed");
  }

  private void awaitSearches() {
    if (!simulation.runUntil(() -> searches == 0, seconds(900))) {
      throw new AssertionError(searches + " reads by key never end");
    }
  }
}
