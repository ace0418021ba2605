package dev.keelson.sim.queues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.core.Core;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.queue.host.QueueHost;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Gives each simulated process its queues, and clients a way to them. */
public final class QueueNodes {
  /** A job as a worker sees it. */
  public record Job(long partitionId, long offset, String text, int delivery, Holder holder) {
    public Acknowledgment as(Acknowledgment.Kind kind) {
      return new Acknowledgment(offset, offset, kind);
    }
  }

  /** {@code value} is empty if it has none. The headers' names lack their prefix. */
  public record Letter(String value, Map<String, String> headers) {}

  public static final TopicSettings FOR_LETTERS =
      TopicSettings.DEFAULT.with(
          List.of(SettingEdit.set(TopicSetting.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE, "true")));

  private final Simulation simulation;
  private final Map<Long, QueueHost> processes = new HashMap<>();

  public QueueNodes(Simulation simulation, long roomBytes) {
    this.simulation = simulation;
    simulation.onEachProcess(
        node -> {
          Core core = node.core();
          processes.remove(node.previousProcessId());
          processes.put(
              node.processId(),
              new QueueHost(
                  node.loop(),
                  core::rpcOf,
                  core.partitions(),
                  core.cluster(),
                  roomBytes,
                  (_, _) -> true));
        });
  }

  public QueueHost on(SimNode node) {
    return requireNonNull(processes.get(node.processId()));
  }

  /** {@code done} runs outside any node's cycle. */
  public <T> void ask(
      SimNode node, BiConsumer<Queues, Consumer<T>> call, T ifDead, Consumer<T> done) {
    node.request(
        (_, reply) -> call.accept(on(node), reply),
        ifDead,
        answer -> simulation.after(0, () -> done.accept(answer)));
  }

  /** Runs until there is an answer. */
  public <T> T await(SimNode node, BiConsumer<Queues, Consumer<T>> call, T ifDead) {
    var answers = new ArrayList<T>();
    ask(node, call, ifDead, answers::add);
    simulation.await("an answer about a queue", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  public QueueOutcome change(SimNode node, BiConsumer<Queues, Consumer<QueueOutcome>> call) {
    return await(node, call, new QueueOutcome.Unknown());
  }

  public void take(SimNode node, Take take, Consumer<List<Job>> done) {
    ask(
        node,
        (queues, reply) -> queues.take(take, reply),
        new Taken(List.of(), Map.of()),
        taken -> done.accept(jobsIn(taken, take.holder())));
  }

  public static List<Job> jobsIn(Taken taken, Holder holder) {
    var jobs = new ArrayList<Job>();
    for (Taken.Jobs some : taken.jobs()) {
      var texts = new HashMap<Long, String>();
      some.batches().forEach(batch -> addTexts(batch, texts));
      for (Taken.Locked range : some.locked()) {
        for (long offset = range.firstOffset(); offset <= range.lastOffset(); offset++) {
          String text = requireNonNull(texts.get(offset), "a job has no record");
          jobs.add(new Job(some.partitionId(), offset, text, range.delivery(), holder));
        }
      }
    }
    return jobs;
  }

  /** Empty if the leader cannot be reached. */
  public Optional<List<QueueCounts>> describe(SimNode node, long partitionId, String group) {
    return await(
        node,
        (queues, reply) ->
            queues.describe(partitionId, group, found -> reply.accept(Optional.ofNullable(found))),
        Optional.empty());
  }

  /** Runs until every running node has heard of it. */
  public void set(String group, QueueSetting setting, Object value) {
    String text = value.toString();
    CommandResult result =
        simulation.submit(
            new Command.AlterQueueSettings(group, Map.of(setting.key(), text), List.of()));
    if (!result.equals(new CommandResult.Decided(List.of(Verdict.DONE)))) {
      throw new AssertionError(setting + " was not set: " + result);
    }
    for (SimNode node : simulation.nodes()) {
      simulation.await(
          node + " to hear of " + setting,
          () ->
              !node.isRunning()
                  || text.equals(
                      QueueSettings.givenFor(node.metadata(), group).get(setting.key())));
    }
  }

  /** Runs until the queue has no unfinished job. {@code check} runs before each look. */
  QueueCounts awaitNoLag(String group, long partitionId, Dice dice, Runnable check) {
    long deadlineNanos = simulation.nanos() + Nanos.seconds(180);
    while (true) {
      check.run();
      Optional<List<QueueCounts>> found =
          describe(dice.pick(simulation.nodes()), partitionId, group);
      Optional<QueueCounts> counts = found.flatMap(all -> all.stream().findFirst());
      if (counts.isPresent() && counts.orElseThrow().lag() == 0) {
        return counts.orElseThrow();
      } else if (simulation.nanos() > deadlineNanos) {
        throw Invariant.EVERY_JOB_ENDS.broken(
            "%s in s%d stays at %s".formatted(group, partitionId, found));
      }
      simulation.runFor(Nanos.millis(200));
    }
  }

  /** All that a dead-letter stream has in its first partition. */
  public List<Letter> letters(String stream) {
    var letters = new ArrayList<Letter>();
    readAll(simulation.partitionOf(stream), batch -> addLetters(batch, letters));
    return letters;
  }

  /** The committed messages, by offset. */
  Map<Long, String> messagesOf(long partitionId) {
    var texts = new TreeMap<Long, String>();
    readAll(partitionId, batch -> addTexts(batch, texts));
    return texts;
  }

  private void readAll(long partitionId, Consumer<ByteBuffer> onBatch) {
    long deadlineNanos = simulation.nanos() + Nanos.seconds(120);
    for (long offset = 0; simulation.nanos() < deadlineNanos; ) {
      ReadResult result = read(partitionId, offset);
      if (result instanceof ReadResult.Batches found && found.batches().isEmpty()) {
        return;
      } else if (result instanceof ReadResult.Batches found) {
        found.batches().forEach(onBatch);
        offset = RecordBatches.offsetAfter(found.batches().getLast());
      }
    }
    throw new AssertionError("s" + partitionId + " cannot be read");
  }

  private static void addTexts(ByteBuffer batch, Map<Long, String> texts) {
    RecordBatches.view(batch).ensureValid();
    for (var each : MemoryRecords.readableRecords(batch.slice()).records()) {
      texts.put(each.offset(), each.hasValue() ? UTF_8.decode(each.value()).toString() : "");
    }
  }

  private ReadResult read(long partitionId, long offset) {
    var results = new ArrayList<ReadResult>();
    simulation
        .leaderOf(partitionId)
        .<ReadResult>request(
            (core, reply) ->
                core.partitions()
                    .read(
                        partitionId,
                        offset,
                        1 << 20,
                        0,
                        found -> reply.accept(SimBatches.copyOf(found))),
            new ReadResult.Unavailable(),
            results::add);
    simulation.await("a read", () -> !results.isEmpty());
    return results.getFirst();
  }

  private static void addLetters(ByteBuffer batch, List<Letter> letters) {
    for (var each : MemoryRecords.readableRecords(batch.slice()).records()) {
      var headers = new TreeMap<String, String>();
      for (var header : each.headers()) {
        headers.put(header.key().replace("__dlq.errors.", ""), new String(header.value(), UTF_8));
      }
      letters.add(
          new Letter(each.hasValue() ? UTF_8.decode(each.value()).toString() : "", headers));
    }
  }
}
