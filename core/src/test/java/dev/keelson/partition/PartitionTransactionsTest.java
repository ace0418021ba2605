package dev.keelson.partition;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.core.Core;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.state.RecentAborts;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers see of transactions. The tests write the markers, in a coordinator's place. */
class PartitionTransactionsTest {
  private static final int MORE_THAN_REMEMBERED = RecentAborts.REMEMBERED + 50;

  private Simulation cluster = Simulation.ofNodes(3).withStream("orders");
  private String stream = "orders";
  private final Map<Long, Integer> sequences = new HashMap<>();

  @Test
  void anOpenTransactionHoldsBackAllThatFollowsItsFirstBatch() {
    var open = new Transaction(16, 0);
    plain("before");
    write(open, "inside");
    plain("after");

    assertThat(readMessages()).containsExactly("before");
    assertThat(read(Isolation.STORED, 0).endOffset()).isEqualTo(3);
    assertThat(read(Isolation.MESSAGES, 2).batches()).isEmpty();

    end(open, true);
    assertThat(readMessages()).containsExactly("before", "inside", "after");
  }

  @Test
  void aMarkerEndsOnlyTheTransactionThatItNames() {
    var first = new Transaction(16, 0);
    var second = new Transaction(16, 1);
    write(first, "aborted");
    write(second, "committed");
    end(first, false);
    end(first, false);
    assertThat(readMessages()).isEmpty();

    end(second, true);
    end(second, false);
    assertThat(readMessages()).containsExactly("committed");
  }

  @Test
  void aBatchIsNoDuplicateOfAnEqualOneThatAnAbortedTransactionStoredLate() {
    var aborted = new Transaction(16, 1);
    var next = new Transaction(16, 2);
    write(next, "debit");
    write(aborted, "credit");

    assertThat(publish(next, SimBatches.transactional(16, (short) 0, 1, 5, "credit")))
        .isInstanceOf(Outcome.Reused.class);
  }

  @Test
  void aBatchThatComesAfterItsCommitCanBeAbortedAlone() {
    var transaction = new Transaction(16, 0);
    write(transaction, "in time");
    end(transaction, true);
    write(transaction, "late");
    end(transaction, false);
    assertThat(readMessages()).containsExactly("in time");

    abortMany("other");
    assertThat(readMessages()).containsExactly("in time");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgottenAbortsStayHiddenOnReplicasThatWereRestartedAndRebuilt(boolean hasArchive) {
    cluster = Simulation.setup(3).archive(hasArchive).start();
    use("history", hasArchive ? Map.of(TopicSetting.LOCAL_RETENTION_MS, "1") : Map.of());
    var longCommitted = new Transaction(32, 0);
    var longAborted = new Transaction(48, 0);
    var stillOpen = new Transaction(64, 0);
    write(longCommitted, "long");
    write(longAborted, "long, aborted");
    abortMany("aborted");
    end(longCommitted, true);
    end(longAborted, false);
    abortMany("aborted");
    write(stillOpen, "last");

    for (SimNode node : cluster.nodes()) {
      assertThat(readMessages()).containsExactly("long");
      node.wipe();
      node.start();
      cluster.runFor(seconds(40));
    }
    cluster.nodes().forEach(SimNode::restart);
    assertThat(readMessages()).containsExactly("long");

    end(stillOpen, true);
    assertThat(readMessages()).containsExactly("long", "last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionLetsNoAbortedOrOpenValueReplaceACommittedOne(boolean forgetsAborts) {
    use(
        "table",
        Map.of(
            TopicSetting.CLEANUP_POLICY,
            "compact",
            TopicSetting.DELETE_RETENTION_MS,
            "1000",
            TopicSetting.MAX_COMPACTION_LAG_MS,
            "1000"));
    var committed = new Transaction(32, 0);
    var aborted = new Transaction(32, 1);
    var open = new Transaction(32, 2);
    write(committed, "key:a=old");
    write(committed, "key:a=kept");
    end(committed, true);
    write(aborted, "key:a=");
    end(aborted, false);
    if (forgetsAborts) {
      abortMany("key:a=aborted");
    }
    write(open, "key:a=undecided");
    cluster.runFor(seconds(150));

    assertThat(readAll(Isolation.STORED))
        .as("no aborted value, and no marker")
        .containsExactly("key:a=kept", "key:a=undecided");
    end(open, false);
    cluster.runFor(seconds(150));
    assertThat(readAll(Isolation.STORED)).containsExactly("key:a=kept");
    assertThat(readMessages()).containsExactly("key:a=kept");
  }

  @ParameterizedTest
  @EnumSource(names = {"MESSAGES", "COMMITTED"})
  void aReaderCrossesWhatCompactionRemovedJustBeforeAnOpenTransaction(Isolation isolation) {
    use(
        "table",
        Map.of(TopicSetting.CLEANUP_POLICY, "compact", TopicSetting.MAX_COMPACTION_LAG_MS, "1000"));
    var aborted = new Transaction(16, 0);
    plain("key:a=kept");
    write(aborted, "key:b=aborted");
    cluster.runFor(seconds(150));
    write(new Transaction(32, 0), "key:c=open");
    end(aborted, false);
    cluster.runFor(seconds(150));
    cluster.nodes().forEach(SimNode::restart);
    assertThat(readAll(Isolation.STORED)).doesNotContain("key:b=aborted");

    assertThat(read(isolation, 1).batches()).map(RecordBatches::offsetAfter).containsExactly(2L);
  }

  @Test
  @Tag("long")
  void replicasShareOneBoundOnAbortsAndStillHideThemAll() {
    int partitions = 200;
    for (int i = 0; i < partitions; i++) {
      use("wide" + i, Map.of());
      sequences.clear();
      plain("kept");
      abortMany("aborted");
    }
    cluster.runFor(seconds(30));

    for (SimNode node : cluster.nodes()) {
      assertThat(node.replicas().rememberedAborts()).isLessThanOrEqualTo(32_768);
    }
    assertThat(readMessages()).containsExactly("kept");
  }

  private void use(String name, Map<TopicSetting, String> settings) {
    var edits =
        settings.entrySet().stream()
            .map(each -> SettingEdit.set(each.getKey(), each.getValue()))
            .toList();
    cluster.withTopics(
        List.of(new Command.NewTopic(name, 1, 3, TopicSettings.DEFAULT.with(edits))));
    stream = name;
  }

  private void abortMany(String text) {
    for (int i = 0; i < MORE_THAN_REMEMBERED; i++) {
      var transaction = new Transaction(1_024, sequences.getOrDefault(1_024L, 0));
      write(transaction, text);
      end(transaction, false);
    }
  }

  private void plain(String text) {
    Publish publish = cluster.publish(stream, text);
    cluster.await("a publish", publish::isSaved);
  }

  private void write(Transaction transaction, String text) {
    int sequence = sequences.merge(transaction.producerId(), 1, Integer::sum) - 1;
    save(
        transaction,
        SimBatches.transactional(
            transaction.producerId(), transaction.epoch(), sequence, cluster.wallMillis(), text));
  }

  private void end(Transaction transaction, boolean commits) {
    save(transaction, TransactionalBatches.marker(transaction, commits, cluster.wallMillis()));
  }

  private void save(Transaction transaction, ByteBuffer batch) {
    assertThat(publish(transaction, batch)).isInstanceOf(Outcome.Saved.class);
  }

  private Outcome publish(Transaction transaction, ByteBuffer batch) {
    return this.<Outcome>ask(
        (core, reply) ->
            core.partitions()
                .publish(cluster.partitionOf(stream), transaction.serial(), batch, reply),
        new Outcome.Unknown());
  }

  private List<String> readMessages() {
    return readAll(Isolation.MESSAGES);
  }

  @Test
  void aPartitionKnowsItsEndOnceATrimHasPassedItsOpenTransaction() {
    write(new Transaction(64, 0), "open");
    this.<Outcome>ask(
        (core, reply) ->
            requireNonNull(core.partitions().leadership(cluster.partitionOf(stream)))
                .trimBefore(1, reply),
        new Outcome.Unknown());
    cluster.runFor(seconds(20));

    assertThat(read(Isolation.MESSAGES, 1).endOffset()).isOne();
  }

  /** No coordinator runs here, so this gives the leader a coordinator's word. */
  private void confirmOpenTransactions() {
    this.<Boolean>ask(
        (core, reply) -> {
          var leadership =
              requireNonNull(core.partitions().leadership(cluster.partitionOf(stream)));
          leadership.openTransactions(
              open -> {
                open.forEach(
                    each ->
                        leadership
                            .reader()
                            .onUndecided(each, cluster.leaderOf(stream).loop().nanos()));
                reply.accept(true);
              });
        },
        false);
  }

  private List<String> readAll(Isolation isolation) {
    confirmOpenTransactions();
    var texts = new ArrayList<String>();
    for (var page = read(isolation, 0).batches();
        !page.isEmpty();
        page = read(isolation, RecordBatches.offsetAfter(page.getLast())).batches()) {
      page.forEach(batch -> texts.addAll(SimBatches.texts(batch)));
    }
    return texts;
  }

  private ReadResult.Batches read(Isolation isolation, long offset) {
    ReadResult result =
        this.<ReadResult>ask(
            (core, reply) ->
                core.partitions()
                    .read(
                        cluster.partitionOf(stream),
                        offset,
                        2_000,
                        0,
                        isolation,
                        found -> reply.accept(SimBatches.copyOf(found))),
            new ReadResult.Unavailable());
    return (ReadResult.Batches) result;
  }

  private <T> T ask(BiConsumer<Core, Consumer<T>> call, T ifDead) {
    var answers = new ArrayList<T>();
    cluster.leaderOf(stream).request(call, ifDead, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
