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
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.queues.QueueNodes;
import dev.keelson.sim.queues.QueueNodes.Job;
import dev.keelson.sim.queues.QueueNodes.Letter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
  private static final String LETTERS = "dlq.jobs";

  private final QueueRig rig = new QueueRig();

  DeadLettersTest() {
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
  void manyLettersGoInSeveralBatchesAndOneThatIsTooLongHasOnlyItsHeaders() {
    makeStream(SettingEdit.set(TopicSetting.MAX_MESSAGE_BYTES, 5_000));
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish(numbered(300));
    rig.publish("x".repeat(6_000));
    Job first = rig.take(500).getFirst();

    rig.say(first, List.of(new Acknowledgment(0, 300, REJECT)));
    rig.cluster.runFor(seconds(1));

    List<String> values = rig.nodes.letters(LETTERS).stream().map(Letter::value).toList();
    assertThat(values).hasSize(301).startsWith(numbered(300)).endsWith("");
  }

  @Test
  void aJobThatRetentionHasDeletedStillGetsItsLetter() {
    rig.set(ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE, true);
    rig.publish("a", "b");
    rig.sayOfAll(REJECT, rig.take(2));
    rig.cluster.trimBefore(rig.partition(), 1);

    makeStream();
    rig.cluster.runFor(seconds(1));

    assertThat(rig.nodes.letters(LETTERS)).extracting(Letter::value).containsExactly("", "b");
  }
}
