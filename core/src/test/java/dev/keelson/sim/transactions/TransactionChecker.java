package dev.keelson.sim.transactions;

import static java.util.Objects.requireNonNull;

import dev.keelson.sim.checks.Invariant;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Records what transactional producers and their readers are told, and checks that record. */
final class TransactionChecker {
  /** One transaction. It takes its ID's counter to {@code step}. */
  static final class Attempt {
    final String name;
    final String id;
    final long step;
    final List<String> messages = new ArrayList<>();
    boolean asksToCommit;
    boolean isCommitted;

    private Attempt(String name, String id, long step) {
      this.name = name;
      this.id = id;
      this.step = step;
    }

    String newMessage() {
      messages.add(name + "/" + messages.size());
      return messages.getLast();
    }
  }

  private final Map<String, Attempt> attempts = new LinkedHashMap<>();
  private final Map<Long, Short> firstEpochOfNewestHolder = new HashMap<>();

  Attempt begin(String id, long step) {
    var attempt = new Attempt("t" + attempts.size(), id, step);
    attempts.put(attempt.name, attempt);
    return attempt;
  }

  long commits() {
    return attempts.values().stream().filter(each -> each.isCommitted).count();
  }

  long lastStep(String id, boolean wasAcknowledged) {
    return attempts.values().stream()
        .filter(
            each -> each.id.equals(id) && (wasAcknowledged ? each.isCommitted : each.asksToCommit))
        .mapToLong(each -> each.step)
        .max()
        .orElse(0);
  }

  /** A restore may lack the last commits. Each must still be whole, and each step taken once. */
  void forgetAcknowledgments() {
    attempts.values().forEach(each -> each.isCommitted = false);
  }

  void onNewHolder(Holder holder) {
    firstEpochOfNewestHolder.merge(
        holder.producerId(), holder.epoch(), (one, other) -> (short) Math.max(one, other));
  }

  boolean isFenced(Holder holder) {
    return holder.epoch() < firstEpochOfNewestHolder.getOrDefault(holder.producerId(), (short) 0);
  }

  void onRead(String message) {
    if (!requireNonNull(attempts.get(message.substring(0, message.indexOf('/')))).asksToCommit) {
      throw Invariant.NO_ABORTED_READ.broken(message + " was read");
    }
  }

  /** For all that is read once nothing is open. Returns each ID's last step. */
  Map<String, Long> checkAll(List<String> read) {
    read.forEach(this::onRead);
    Map<String, Long> counts =
        read.stream().collect(Collectors.groupingBy(each -> each, Collectors.counting()));
    var steps = new TreeMap<String, Long>();
    for (Attempt attempt : attempts.values()) {
      List<Long> seen =
          attempt.messages.stream().map(each -> counts.getOrDefault(each, 0L)).toList();
      if (attempt.isCommitted || seen.stream().anyMatch(count -> count > 0)) {
        if (seen.stream().anyMatch(count -> count != 1)) {
          throw Invariant.TRANSACTIONS_ARE_WHOLE.broken(
              "the messages of %s were read %s times".formatted(attempt.name, seen));
        } else if (steps.merge(attempt.id, 1L, Long::sum) != attempt.step) {
          throw Invariant.STEPS_COMMIT_ONCE.broken(
              "%s committed step %d of %s, where %d was due"
                  .formatted(attempt.name, attempt.step, attempt.id, steps.get(attempt.id)));
        }
      }
    }
    return steps;
  }
}
