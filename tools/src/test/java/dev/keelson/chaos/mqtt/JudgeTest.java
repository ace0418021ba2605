package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Site.PRESENCE;
import static dev.keelson.chaos.mqtt.Site.SCANS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.ClientHistory.Calm;
import dev.keelson.chaos.Loss;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.mqtt.MqttRecord.Ack;
import dev.keelson.chaos.mqtt.MqttRecord.Attempt;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Delivery;
import dev.keelson.chaos.mqtt.MqttRecord.Look;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import dev.keelson.chaos.mqtt.MqttRecord.Subscription;
import dev.keelson.chaos.mqtt.MqttRecord.Will;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JudgeTest {
  private static final long DELAY_NANOS = 100;

  private final MqttRecord sound = new MqttRecord();
  private long nanos;

  JudgeTest() {
    sound.calms.add(new Calm(0, 1_000_000));
    sound.connections.add(new Connection("reader", true, null, 0, 1, false, false, 2));
    sound.connections.add(new Connection("reader", true, null, 3, 4, true, false, 5));
    sound.subscriptions.addAll(
        List.of(
            new Subscription("lasting", SCANS, 2, true, false, 5, 6),
            new Subscription("brief", SCANS, 2, false, false, 5, 6),
            new Subscription("shared", SCANS, 1, true, true, 5, 6),
            new Subscription("watcher", PRESENCE, 2, true, false, 5, 6)));
    nanos = 10;
    for (int rank = 0; rank < 3; rank++) {
      for (Mode mode :
          List.of(Mode.AT_MOST_ONCE, Mode.AT_LEAST_ONCE, Mode.NUMBERED, Mode.EXACTLY_ONCE)) {
        publish(new Message(SCANS + "/" + mode, rank), mode);
      }
    }
    visit("truck", 0, 10, false, true);
    visit("truck", 0, 20, true, false);
    visit("truck", 0, 30, false, true);
    visit("van", DELAY_NANOS, 10, false, false);
    visit("van", DELAY_NANOS, 20, false, true);
    sound.retainedInTheEnd.add(new Message(PRESENCE + "/truck", 39));
    sound.retainedInTheEnd.add(new Message(PRESENCE + "/van", 29));
  }

  @Test
  void aSoundRecordNeedsNoExcuse() {
    Verdict verdict = Judge.check(sound);

    assertThat(verdict.breaches()).isEmpty();
    assertThat(verdict.excuses()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void eachWrongIsFound(Wrong wrong) {
    assertThat(Judge.check(wrong.plantedIn(sound)).breaches()).containsKey(wrong.broken.name());
  }

  @Test
  void aLostWillIsFoundThoughNothingElseShowsIt() {
    assertThat(Judge.check(Wrong.LOST_WILL.plantedIn(sound)).breaches())
        .containsOnlyKeys(MqttPromise.WILL_PUBLISHED.name());
  }

  @Test
  void aRecoveryExcusesOnlyItsOwnStreamsAndTime() {
    MqttRecord lost = Wrong.LOST_AT_QOS_2.plantedIn(sound);
    lost.losses.add(recovery(PRESENCE, 0));
    lost.losses.add(recovery(SCANS, nanos));
    assertThat(Judge.check(lost).breaches()).containsOnlyKeys(MqttPromise.SAVED_STAYS.name());

    lost.losses.add(recovery(SCANS, 0));
    assertThat(Judge.check(lost).breaches()).isEmpty();
    assertThat(Judge.check(lost).excuses()).containsValue(1L).hasSize(1);
  }

  @Test
  void aRecoveryDoesNotExcuseAGapOfWhichTheDeviceIsNotTold() {
    MqttRecord lost = Wrong.LOST_WITH_A_NUMBER.plantedIn(sound);
    lost.losses.add(recovery(SCANS, 0));

    assertThat(Judge.check(lost).breaches()).containsOnlyKeys(MqttPromise.SAVED_STAYS.name());
  }

  private Loss recovery(String stream, long fromNanos) {
    return new Loss(
        Loss.Kind.RECOVERY, fromNanos, nanos, Map.of(new TopicPartition(stream, 0), 0L));
  }

  /** A connection with a will, and one retained message. */
  private void visit(
      String client, long delayNanos, long rank, boolean saysGoodbye, boolean isWillPublished) {
    var will = new Will(new Message(PRESENCE + "/" + client, rank + 9), delayNanos);
    var online = new Message(will.message().topic(), rank);
    long openedNanos = nanos++;
    sound.attempts.add(new Attempt(will.message(), Mode.WILL, true, openedNanos));
    publish(online, Mode.AT_LEAST_ONCE);
    sound.looks.add(new Look(online, nanos++, nanos++));
    sound.connections.add(
        new Connection(
            client, true, will, openedNanos, openedNanos + 1, rank > 10, saysGoodbye, nanos++));
    if (isWillPublished) {
      nanos += delayNanos;
      storeAndDeliver(will.message(), Mode.WILL);
    }
  }

  private void publish(Message message, Mode mode) {
    sound.attempts.add(new Attempt(message, mode, message.stream().equals(PRESENCE), nanos++));
    if (mode.qos > 0) {
      sound.acks.add(new Ack(message, nanos++));
    }
    storeAndDeliver(message, mode);
  }

  private void storeAndDeliver(Message message, Mode mode) {
    sound.storedInTheEnd.add(new Stored(message, 0, nanos));
    for (Subscription each : sound.subscriptions) {
      if (each.stream().equals(message.stream())) {
        int qos = Math.min(each.qos(), mode.qos);
        sound.deliveries.add(new Delivery(each.name(), message, qos, nanos++));
      }
    }
  }
}
