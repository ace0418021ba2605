package dev.keelson.cluster.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.transactions.TransactionNodes;
import dev.keelson.sim.transactions.TransactionWorkload;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random runs at production's pace, over about ten periods of grace. They change settings and
 * leaders, stall the bucket, delete and restore streams, and leave partitions idle.
 */
@Tag("long")
class HealthyBackupRunTest {
  private static final List<String> STREAMS = List.of("tiered", "whole", "compacted");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void wheneverTheStatusIsHealthyTheBackupRestoresAllThatIsAMinuteOld(long seed) {
    var run = new Run(seed);
    for (int step = 0; step < 80; step++) {
      if (step == 10) {
        run.commitTransactions();
      }
      run.step();
    }

    assertThat(run.checker.checks).isGreaterThan(300);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theBackupOfBusyStreamsKeepsUpThroughTheirFirstTransactions(long seed) {
    var run = new Run(seed);
    var nodes = new TransactionNodes(run.cluster, 1 << 20);
    List<String> names = IntStream.range(0, 12).mapToObj(i -> "busy" + i).toList();
    names.forEach(run.cluster::withStream);
    for (String next : names) {
      run.commitTransactionIn(next, nodes.connect(run.cluster.node(1)));
      for (int rounds = 3 + run.dice.below(10); rounds > 0; rounds--) {
        names.forEach(run::publish);
        run.cluster.runFor(seconds(3));
      }
    }

    assertThat(run.checker.checks).isGreaterThan(100);
  }

  private static final class Run {
    private final Dice dice;
    private final Simulation cluster;
    private final BackupChecker checker;

    Run(long seed) {
      dice = new Dice(new SplittableRandom(seed));
      cluster =
          Simulation.setup(3)
              .seed(seed)
              .archive(
                  bucket -> {
                    bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                    bucket.graceNanos = seconds(60);
                  })
              .start();
      cluster.isolation = Isolation.STORED;
      STREAMS.forEach(cluster::withStream);
      set("tiered", TopicSetting.LOCAL_RETENTION_MS, 1_000);
      set("compacted", TopicSetting.CLEANUP_POLICY, "compact");
      checker = new BackupChecker(cluster);
    }

    void commitTransactions() {
      var workload = new TransactionWorkload(cluster, TransactionWorkload.Plant.NONE);
      cluster.runFor(seconds(1));
      workload.finish();
    }

    void commitTransactionIn(String name, TransactionNodes.Connection via) {
      var init = new TransactionRequest.Init(new Holder(name, -1, (short) -1), "", 60_000);
      var given = await(done -> via.ask(init, done)).current();
      var holder = new Holder(name, given.producerId(), given.epoch());
      await(done -> via.publish(holder, true, topic(name).partitionId(0), 0, "value", done));
      await(done -> via.ask(new TransactionRequest.End(holder, true, true, Origin.NONE), done));
    }

    /** Repeats the request while there is no coordinator yet. */
    private TransactionReply await(Consumer<Consumer<TransactionReply>> request) {
      var replies = new ArrayList<TransactionReply>();
      while (replies.size() < 50
          && (replies.isEmpty() || replies.getLast().error() != Errors.NONE)) {
        int before = replies.size();
        cluster.runFor(millis(100));
        request.accept(replies::add);
        cluster.await("a reply", () -> replies.size() > before);
      }
      assertThat(replies.getLast().error()).isEqualTo(Errors.NONE);
      return replies.getLast();
    }

    void step() {
      String name = dice.pick(STREAMS);
      switch (dice.below(16)) {
        case 0 -> keepAway(dice.pick(cluster.nodes()), dice.pick(List.of(1, 20, 140)));
        case 1 -> {
          cluster.bucket().stall();
          cluster.after(seconds(10 + dice.below(80)), cluster.bucket()::heal);
        }
        case 2, 3 -> switchUploads(name);
        case 4 -> deleteAndRestore(name);
        default -> publish(name);
      }
      cluster.runFor(seconds(1 + dice.below(15)));
    }

    private void keepAway(SimNode node, int forSeconds) {
      if (dice.chance(0.5)) {
        node.crash();
        cluster.runFor(seconds(forSeconds));
        node.start();
      } else {
        cluster.cutOff(List.of(node));
        cluster.runFor(seconds(forSeconds));
        cluster.network().heal();
      }
      cluster.awaitReady();
    }

    private void publish(String name) {
      Publish publish = cluster.publish(name, SimBatches.keyed("key" + dice.below(5)) + "value");
      cluster.await("an answer", publish::isAnswered);
      if (publish.outcome() instanceof Outcome.Saved saved && isBackedUp(name)) {
        checker.onSaved(topic(name).partitionId(0), saved.offset() + 1);
      }
    }

    private void switchUploads(String name) {
      if (checker.isHealthy()) {
        checker.onUploadsOff(topic(name).partitionId(0));
        set(name, TopicSetting.REMOTE_LOG_COPY_DISABLE, isBackedUp(name));
      }
    }

    private void deleteAndRestore(String name) {
      if (!isBackedUp(name) || cluster.bucket().isStalled()) {
        return;
      }
      Topic topic = topic(name);
      long id = topic.partitionId(0);
      long endOffset = cluster.history.of(id).answers.endOffset();
      checker.onDeleted(id);
      cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
      cluster.runFor(seconds(1 + dice.below(30)));

      assertThat(
              cluster.restore(
                  (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, name, name, reply)))
          .isInstanceOf(RestoreResult.Done.class);
      checker.onSaved(id, endOffset);
    }

    private boolean isBackedUp(String name) {
      return topic(name).settings().cleanupPolicy().isBackedUp();
    }

    private void set(String name, TopicSetting setting, Object value) {
      cluster.submit(
          new Command.AlterSettings(topic(name).id(), List.of(SettingEdit.set(setting, value))));
    }

    private Topic topic(String name) {
      return requireNonNull(cluster.metadata().topic(name));
    }
  }
}
