package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Ledger.time;

import dev.keelson.chaos.ClientHistory.Freeze;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.mqtt.Ledger.Fate;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import java.util.List;
import java.util.TreeMap;

/** Compares what publishers were told with what the streams hold. */
final class PublishJudge extends Judge {
  PublishJudge(Ledger ledger, Verdict verdict) {
    super(ledger, verdict);
  }

  @Override
  void judge() {
    record.storedInTheEnd.stream()
        .filter(stored -> ledger.find(stored.message()) == null)
        .forEach(stored -> verdict.breach(MqttPromise.NOTHING_INVENTED, "nobody sent " + stored));
    ledger.fates().stream().filter(fate -> fate.mode != Mode.WILL).forEach(this::judgeCopies);
    ledger.storedByTopic.values().forEach(this::judgeOrder);
    record.refusals.forEach(this::judgeRefusal);
  }

  private void judgeCopies(Fate fate) {
    verdict.count("publishes " + fate.mode, 1);
    verdict.count("publishes repeated", fate.attempts - 1);
    for (Freeze freeze : record.freezes) {
      if (freeze.fromNanos() <= fate.sentNanos && fate.sentNanos < freeze.untilNanos()) {
        verdict.count("publishes with no majority", 1);
        if (fate.firstAckNanos < freeze.untilNanos()) {
          verdict.breach(MqttPromise.NO_MAJORITY_NO_ANSWER, fate + " during " + freeze);
        }
      }
    }
    if (fate.isAcknowledged() && fate.copies.isEmpty()) {
      breachUnless(isLossAllowed(fate), MqttPromise.SAVED_STAYS, "the stream lacks " + fate);
    } else if (fate.copies.size() > 1 && !fate.mode.mayRepeat()) {
      // At QoS 2 it is the session that knows a repeat.
      breachUnless(
          fate.mode == Mode.EXACTLY_ONCE && ledger.mayBeForgotten(fate),
          MqttPromise.STORED_ONCE,
          "the stream repeats " + fate);
    }
  }

  /**
   * A numbered device is told of a gap, and sends its lost messages again. So it lacks one only if
   * it was then told that the number is used.
   */
  private boolean isLossAllowed(Fate fate) {
    return ledger.mayBeUndone(fate.message.stream(), fate.lastAckNanos, fate.lastAckNanos)
        && (fate.mode != Mode.NUMBERED
            || record.refusals.stream()
                .anyMatch(
                    refusal ->
                        refusal.reason().contains("sequence-used")
                            && fate.message.topic().contains("/" + refusal.client() + "/")
                            && refusal.atNanos() > fate.lastAckNanos));
  }

  private void judgeOrder(List<Stored> topic) {
    var earlier = new TreeMap<Long, Fate>();
    for (Stored stored : topic) {
      Fate fate = ledger.of(stored.message());
      if (fate.mode == Mode.WILL) {
        continue;
      }
      var overtaker = earlier.higherEntry(fate.message.rank());
      boolean isCopy = earlier.put(fate.message.rank(), fate) != null;
      if (overtaker == null || (isCopy && !fate.mode.mayRepeat())) {
        continue;
      }
      if (fate.mode.mayRepeat() && (isCopy || mayBeARepeat(fate, earlier.lastEntry().getValue()))) {
        verdict.excuse("at plain QoS 1, a repeat came after later messages");
      } else {
        verdict.breach(MqttPromise.TOPIC_ORDER, fate + " follows " + overtaker.getValue());
      }
    }
  }

  /** Whether the first attempt can have failed while the later message was under way. */
  private static boolean mayBeARepeat(Fate fate, Fate later) {
    return fate.attempts > 1 && later.sentNanos < fate.firstAckNanos;
  }

  /** A gap is true if the message that it names had not been saved, or a loss may have taken it. */
  private void judgeRefusal(Refusal refusal) {
    Fate named = refusal.named() == null ? null : ledger.find(refusal.named());
    String evidence =
        "%s was told at %s: %s"
            .formatted(refusal.client(), time(refusal.atNanos()), refusal.reason());
    if (refusal.reason().contains("sequence-gap") && named != null) {
      verdict.count("gaps told", 1);
      long savedNanos = named.firstAckNanos;
      String stream = named.message.stream();
      if (savedNanos <= refusal.atNanos() && !ledger.mayBeUndone(stream, savedNanos, savedNanos)) {
        verdict.breach(MqttPromise.NO_FALSE_REFUSAL, evidence);
      }
    } else {
      breachUnless(
          refusal.reason().contains("sequence-used")
              && refusal.named() != null
              && ledger.mayBeUndone(refusal.named().stream(), 0, refusal.atNanos()),
          MqttPromise.NO_FALSE_REFUSAL,
          evidence);
    }
  }
}
