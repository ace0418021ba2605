package dev.keelson.queue.host;

import static dev.keelson.cluster.metadata.QueueSetting.ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE;
import static dev.keelson.cluster.metadata.QueueSetting.ERRORS_DEADLETTERQUEUE_TOPIC_NAME;
import static dev.keelson.cluster.metadata.QueueSetting.SHARE_DELIVERY_COUNT_LIMIT;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.queue.Acknowledgment.Kind.REJECT;
import static dev.keelson.queue.Acknowledgment.Kind.RELEASE;
import static dev.keelson.queue.host.QueueRig.GROUP;
import static dev.keelson.queue.host.QueueRig.JOBS;
import static dev.keelson.queue.host.QueueRig.numbered;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.Queues;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueNodes.Letter;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
  private static final String LETTERS = "dlq.jobs";

  private QueueRig rig = new QueueRig();

  DeadLettersTest() {
    nameTheLetters();
  }

  private void nameTheLetters() {
    rig.set(ERRORS_DEADLETTERQUEUE_TOPIC_NAME, LETTERS);
    rig.set(SHARE_DELIVERY_COUNT_LIMIT, 2);
  }

  private static Map<String, String> headers(long offset, int deliveries, String message) {
    return Map.of(
        "topic",
        JOBS,
        "partition",
        "0",
        "offset",
        String.valueOf(offset),
        "group",
        GROUP,
        "delivery.count",
        String.valueOf(deliveries),
        "message",
        message);
  }

  private void makeStream(SettingEdit... edits) {
    var settings = QueueNodes.FOR_LETTERS.with(List.of(edits));
    rig.cluster.withTopics(List.of(new Command.NewTopic(LETTERS, 1, 3, settings)));
  }

  @Test
  void aLetterSaysWhichJobDiedAndWhy() {
    makeStream();
    rig.publish("rejected", "exhausted");

    rig.say(REJECT, rig.takeOne());
    rig.say(RELEASE, rig.takeOne());
    rig.say(RELEASE, rig.takeOne());
    rig.cluster.runFor(millis(50));

    assertThat(rig.nodes.letters(LETTERS))
        .containsExactly(
            new Letter("", headers(0, 1, "Offset rejected by client.")),
            new Letter("", headers(1, 2, "Offset delivery count exceeded the threshold.")));
    assertThat(rig.counts()).extracting("startOffset", "dead").containsExactly(2L, 2L);
  }

  /** In Kafka, letters lost their headers when a new leader wrote them. */
  @Test
  void jobsWaitForAMissingStreamThroughACrashAndKeepTheirHeaders() {
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish("a");
    rig.say(REJECT, rig.takeOne());
    rig.leader().restart();
    rig.cluster.runFor(seconds(5));

    assertThat(rig.counts())
        .extracting("startOffset", "dying", "dead", "obstacle")
        .containsExactly(0L, 1L, 0L, "the dead-letter stream dlq.jobs does not exist");
    assertThat(rig.take(1)).isEmpty();

    makeStream();
    rig.cluster.runFor(seconds(1));
    assertThat(rig.nodes.letters(LETTERS))
        .containsExactly(new Letter("a", headers(0, 1, "Offset rejected by client.")));
    assertThat(rig.counts()).extracting("dead", "obstacle").containsExactly(1L, "");
  }

  @Test
  void jobsWaitForAStreamThatIsDown() {
    SimNode lone = rig.cluster.addNode();
    rig.cluster.awaitReady();
    var placed = List.of(List.of(lone.id()));
    rig.cluster.withTopics(
        List.of(new Command.NewTopic(LETTERS, 1, 1, QueueNodes.FOR_LETTERS, placed)));
    lone.crash();
    rig.publish("a");

    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(8));
    assertThat(rig.counts().obstacle()).endsWith("dlq.jobs is not saving messages");

    lone.start();
    rig.cluster.runFor(seconds(15));
    assertThat(rig.counts().dead()).isOne();
    assertThat(rig.nodes.letters(LETTERS)).isNotEmpty();
  }

  @Test
  void jobsThatWaitForTheirLettersHoldUpNoOthers() {
    assertThat(takeBehindDyingJobs(2_000)).hasSize(1);
  }

  @Test
  void anyNumberOfJobsThatWaitForTheirLettersHoldUpNoOthers() {
    assertThat(takeBehindDyingJobs(12_000)).as("the next job").hasSize(1);
  }

  @Test
  void neighboursThatDieOneByOneHoldUpNoOthers() {
    rejectEach(offset -> true);

    assertThat(rig.take(1)).hasSize(1);
  }

  @Test
  void belowLevelEightAReplicaIsGivenNoMoreDyingJobsThanItCouldKeepApart() {
    Release release = Release.ofThisBuild("simulated").limitedTo(7);
    rig = new QueueRig(Simulation.setup(3).releases(_ -> release).start().withStream(JOBS));
    rig.open(QueueRig.GROUP, rig.partition(), Queues.EARLIEST);
    nameTheLetters();

    rejectEach(offset -> true);

    assertThat(rig.counts().dying()).isBetween(10_000L, 14_000L);
  }

  @Test
  @KnownBug(id = "K19", failsWith = "the next job")
  void anyNumberOfScatteredJobsThatWaitForTheirLettersHoldUpNoOthers() {
    rejectEach(offset -> offset % 2 == 0);

    assertThat(rig.take(1)).as("the next job").hasSize(1);
  }

  /** Does so with 26,000 jobs, as far as it gets them, and accepts the others. */
  private void rejectEach(LongPredicate isRejected) {
    for (int batch = 0; batch < 13; batch++) {
      rig.publish(numbered(2_000));
    }
    for (List<Job> jobs = rig.take(2_000); !jobs.isEmpty(); jobs = rig.take(2_000)) {
      for (int parity = 0; parity < 2; parity++) { // Neighbours in one request are one run anyway.
        int wanted = parity;
        rig.say(
            jobs.getFirst(),
            jobs.stream()
                .filter(job -> job.offset() % 2 == wanted)
                .map(
                    job ->
                        job.as(isRejected.test(job.offset()) ? REJECT : Acknowledgment.Kind.ACCEPT))
                .toList());
      }
    }
    rig.publish("next");
  }

  private List<Job> takeBehindDyingJobs(int count) {
    for (int first = 0; first < count; first += 2_000) {
      rig.publish(numbered(2_000));
      rig.say(
          rig.take(2_000).getFirst(), List.of(new Acknowledgment(first, first + 1_999, REJECT)));
    }
    assertThat(rig.counts().dying()).isEqualTo(count);
    rig.publish("next");
    return rig.take(1);
  }

  @Test
  void aStreamMustHaveAskedForLetters() {
    rig.cluster.withStream(LETTERS);
    rig.publish("a");

    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(1));

    assertThat(rig.counts().obstacle()).endsWith("errors.deadletterqueue.group.enable=true");
    assertThat(rig.nodes.letters(LETTERS)).isEmpty();
  }

  @Test
  void aCompactedStreamTakesNoLetters() {
    makeStream(SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"));
    rig.publish("a");

    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(1));

    assertThat(rig.counts().obstacle()).contains("is compacted");
  }

  @Test
  void manyLettersGoInSeveralBatchesAndOneThatIsTooLongWaitsAlone() {
    makeStream(SettingEdit.set(TopicSetting.MAX_MESSAGE_BYTES, 5_000));
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish("first", "x".repeat(6_000));
    rig.publish(numbered(300));
    rig.say(rig.take(500).getFirst(), List.of(new Acknowledgment(0, 301, REJECT)));
    rig.cluster.runFor(seconds(1));

    assertThat(values()).hasSize(301).startsWith("first").endsWith(numbered(300));
    assertThat(rig.counts().obstacle()).contains("max.message.bytes");

    rig.cluster.submit(
        new Command.AlterSettings(
            requireNonNull(rig.cluster.metadata().topic(LETTERS)).id(),
            List.of(SettingEdit.set(TopicSetting.MAX_MESSAGE_BYTES, 7_000))));
    rig.cluster.runFor(seconds(2));
    assertThat(values()).hasSize(302).endsWith("x".repeat(6_000));
    assertThat(rig.counts()).extracting("dead", "obstacle").containsExactly(302L, "");
  }

  @Test
  void receiptsDoNotCountAsAFullerRoom() {
    makeStream();
    double before = rig.nodes.on(rig.leader()).fullness();
    rig.publish(numbered(200));
    for (Job job : rig.take(200)) {
      rig.say(job.offset() % 2 == 0 ? REJECT : Acknowledgment.Kind.ACCEPT, job);
    }
    rig.cluster.runFor(seconds(1));

    assertThat(rig.counts().dead()).isEqualTo(100);
    assertThat(rig.nodes.on(rig.leader()).fullness()).isEqualTo(before);
  }

  @Test
  void aLetterThatARecoveryLosesIsWrittenAgain() {
    SimNode survivor = rig.cluster.addNode();
    SimNode lost = rig.cluster.addNode();
    SimNode alsoLost = rig.cluster.addNode();
    rig.cluster.awaitReady();
    var placed = List.of(List.of(lost.id(), alsoLost.id(), survivor.id()));
    rig.cluster.withTopics(
        List.of(new Command.NewTopic(LETTERS, 1, 3, QueueNodes.FOR_LETTERS, placed)));
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish("kept", "lost");
    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(2));
    survivor.crash();
    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(3));
    assertThat(rig.counts().dead()).isEqualTo(2);
    lost.crash();
    alsoLost.crash();
    survivor.start();
    rig.leader().restart();
    rig.cluster.runFor(seconds(8));

    new Operator(rig.cluster).recover(survivor);
    rig.cluster.runFor(seconds(20));

    assertThat(values()).containsExactly("kept", "lost");
    assertThat(rig.counts()).extracting("dying", "dead").containsExactly(0L, 2L);
  }

  @Test
  void afterARecoveryOfTheControllerNoJobDiesByAnOldSetting() {
    rig.set(ERRORS_DEADLETTERQUEUE_TOPIC_NAME, "");
    rig.publish("a");
    Operator operator = recoverTheController();

    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(5));
    assertThat(rig.counts().dying()).isOne();
    assertThat(rig.counts().obstacle()).contains("--resume-cleanup");

    operator.resumeCleanup(rig.via);
    rig.cluster.runFor(seconds(2));
    assertThat(rig.counts().dead()).isOne();
  }

  @Test
  void aLimitAndACopyFlagThatAreSetAgainDuringThePauseHoldForTheJobsThatHaveDied() {
    makeStream();
    rig.publish("failing", "malformed");
    Operator operator = recoverTheController();
    rig.say(RELEASE, rig.takeOne());
    rig.say(RELEASE, rig.takeOne());
    rig.say(REJECT, rig.takeOne());
    rig.cluster.runFor(seconds(5));

    rig.set(SHARE_DELIVERY_COUNT_LIMIT, 3);
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    operator.resumeCleanup(rig.via);
    rig.cluster.runFor(seconds(2));

    assertThat(values()).containsExactly("malformed");
    assertThat(rig.take(9)).extracting(Job::delivery).containsExactly(3);
  }

  /** Cleanup stays paused. */
  private Operator recoverTheController() {
    rig.cluster.runFor(seconds(2));
    List<SimNode> lost =
        rig.cluster.nodes().stream().filter(node -> !node.equals(rig.via)).toList();
    lost.forEach(SimNode::crash);
    rig.cluster.runFor(seconds(5));
    var operator = new Operator(rig.cluster);
    operator.recoverWithoutResuming(rig.via, Scope.ALL);
    lost.forEach(SimNode::start);
    operator.awaitWhole();
    return operator;
  }

  private List<String> values() {
    return rig.nodes.letters(LETTERS).stream().map(Letter::value).toList();
  }

  @Test
  void aJobThatRetentionHasDeletedStillGetsItsLetter() {
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish("a", "b");
    rig.sayOfAll(REJECT, rig.take(2));
    rig.cluster.trimBefore(rig.partition(), 1);

    makeStream();
    rig.cluster.runFor(seconds(1));

    assertThat(values()).containsExactly("", "b");
    assertThat(rig.nodes.letters(LETTERS))
        .map(letter -> letter.headers().get("copy.omitted"))
        .containsExactly("Retention has deleted the job.", null);
    assertThat(rig.nodes.on(rig.leader()).lettersWithoutCopies()).isOne();
  }
}
