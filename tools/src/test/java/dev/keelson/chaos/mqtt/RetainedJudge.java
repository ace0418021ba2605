package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Ledger.time;
import static dev.keelson.chaos.mqtt.MqttRecord.NEVER;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.mqtt.Ledger.Fate;
import dev.keelson.chaos.mqtt.MqttRecord.Connection;
import dev.keelson.chaos.mqtt.MqttRecord.Look;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.MqttRecord.Will;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares the retained messages that new subscribers got with those that had been saved. */
final class RetainedJudge extends Judge {
  private final Map<String, TreeMap<Long, Fate>> byTopicAndRank = new HashMap<>();
  private final Set<Message> owedWills = new HashSet<>();

  RetainedJudge(Ledger ledger, Verdict verdict) {
    super(ledger, verdict);
  }

  @Override
  void judge() {
    for (Fate fate : ledger.fates()) {
      if (fate.isRetained) {
        byTopicAndRank
            .computeIfAbsent(fate.message.topic(), _ -> new TreeMap<>())
            .put(fate.message.rank(), fate);
      }
    }
    for (Connection connection : record.connections) {
      Will will = connection.will();
      if (will != null && WillJudge.isOwed(connection, ledger.connectionsAfter(connection))) {
        owedWills.add(will.message());
      }
    }
    record.looks.forEach(this::judgeLook);
    record.retainedInTheEnd.forEach(message -> judgeLook(new Look(message, NEVER, NEVER)));
    var inTheEnd = record.retainedInTheEnd.stream().collect(groupingBy(Message::topic));
    byTopicAndRank.keySet().stream()
        .filter(topic -> !inTheEnd.containsKey(topic))
        .forEach(topic -> judgeAge(new Look(new Message(topic, -1), NEVER, NEVER)));
  }

  private void judgeLook(Look look) {
    verdict.count("retained messages seen", 1);
    Fate fate = ledger.find(look.message());
    if (fate == null || !fate.isRetained || fate.copies.isEmpty()) {
      breachUnless(
          fate != null && fate.isRetained && ledger.mayBeUndone(fate),
          MqttPromise.NOTHING_INVENTED,
          "no stream has the retained message of " + look);
    } else {
      judgeAge(look);
    }
  }

  /** Nobody acknowledges a will, so it is held against a look only in the end. */
  private void judgeAge(Look look) {
    Message seen = look.message();
    List<Fate> newer =
        byTopicAndRank
            .getOrDefault(seen.topic(), new TreeMap<>())
            .tailMap(seen.rank(), false)
            .values()
            .stream()
            .takeWhile(fate -> fate.sentNanos < look.askedNanos())
            .filter(
                fate ->
                    fate.mode == Mode.WILL
                        ? look.askedNanos() == NEVER && owedWills.contains(fate.message)
                        : fate.firstAckNanos < look.askedNanos())
            .toList();
    if (!newer.isEmpty()) {
      breachUnless(
          newer.stream().allMatch(ledger::mayBeForgotten),
          MqttPromise.RETAINED_IS_LATEST,
          "asked at %s, a subscriber got %s in place of %s"
              .formatted(
                  time(look.askedNanos()), seen.rank() < 0 ? "nothing" : seen, newer.getLast()));
    }
  }
}
