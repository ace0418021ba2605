package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Answer;
import dev.keelson.chaos.StreamRecord.Publish;
import dev.keelson.chaos.TransactionRecord.FencedSend;
import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import dev.keelson.cluster.metadata.Topic;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a {@link TransactionRecord}. To the {@link Checker}, a committed message is a saved one
 * and an aborted message a refused one, so that finds the ledger's losses and its readers' wrongs.
 */
final class TransactionChecker {
  private final ClientHistory history;
  private final TransactionRecord record;
  private final Verdict verdict;
  private final Set<Long> committed = new HashSet<>();

  private TransactionChecker(ClientHistory history, TransactionRecord record) {
    this.history = history;
    this.record = record;
    StreamRecord ledger = record.ledger.copy();
    record.written.forEach(one -> one.parts().forEach(part -> ledger.publishes.add(of(one, part))));
    verdict = Checker.check(history, ledger);
    ledger.logs.forEach(log -> committed.addAll(log.messages().values()));
  }

  static Verdict check(ClientHistory history, TransactionRecord record) {
    var checker = new TransactionChecker(history, record);
    record.written.forEach(checker::checkTransaction);
    record.fencedSends.forEach(checker::checkFencedSend);
    checker.checkReads();
    checker.checkMirror();
    return checker.verdict;
  }

  private static Publish of(Transaction transaction, Part part) {
    Answer answer =
        switch (transaction.outcome()) {
          case COMMITTED -> Answer.SAVED;
          case DROPPED, REFUSED -> Answer.REFUSED;
          case UNKNOWN -> Answer.UNKNOWN;
        };
    return new Publish(
        part.message(),
        part.partition(),
        transaction.producer(),
        transaction.beganNanos(),
        transaction.endedNanos(),
        answer,
        part.offset());
  }

  private void checkTransaction(Transaction transaction) {
    verdict.count("transactions " + transaction.outcome(), 1);
    long present = messagesOf(transaction).filter(committed::contains).count();
    if (transaction.wasFenced()) {
      verdict.count("commits of fenced producers", 1);
      if (present > 0 || transaction.outcome() == Outcome.COMMITTED) {
        verdict.breach(Promise.FENCED_COMMITS_NOTHING, transaction + " has " + present);
      }
    }
    if (present > 0 && present < transaction.parts().size()) {
      if (mayBeTorn(transaction)) {
        verdict.excuse("a transaction was torn by a recovery");
      } else {
        verdict.breach(Promise.TRANSACTION_IS_WHOLE, transaction + " has only " + present);
      }
    }
  }

  private void checkFencedSend(FencedSend send) {
    verdict.count("sends refused as fenced", 1);
    if (!record.stored.contains(send.message())) {
      return;
    }
    if (send.wasRetried()) {
      verdict.excuse("refused as fenced, and stored by an earlier attempt");
    } else {
      verdict.breach(Promise.REFUSED_IS_NOT_STORED, send + " is stored");
    }
  }

  private void checkReads() {
    Map<Long, Long> askedNanos = new HashMap<>();
    for (Transaction one : record.written) {
      messagesOf(one).forEach(message -> askedNanos.put(message, one.commitAskedNanos()));
    }
    verdict.count("reads", record.ledger.reads.size());
    record.ledger.reads.stream()
        .filter(read -> read.atNanos() < askedNanos.getOrDefault(read.message(), 0L))
        .forEach(
            read -> verdict.breach(Promise.OPEN_IS_NOT_READ, read + " came before its commit"));
  }

  private void checkMirror() {
    record.copied.forEach(one -> verdict.count("copies " + one.outcome(), 1));
    for (int partition = 0; partition < record.mirror.logs.size(); partition++) {
      long below = record.copiedBelow.getOrDefault(partition, 0L);
      List<Long> due =
          List.copyOf(record.ledger.logs.get(partition).messages().headMap(below).values());
      List<Long> copies = List.copyOf(record.mirror.logs.get(partition).messages().values());
      verdict.count("messages copied", copies.size());
      if (copies.equals(due)) {
        continue;
      }
      Set<Long> shaken = shakenIn(partition);
      due = without(due, shaken);
      copies = without(copies, shaken);
      if (copies.equals(due)) {
        verdict.excuse("a partition of the mirror differs in what a recovery hit");
      } else {
        verdict.breach(Promise.COPIED_ONCE, "in " + partition + ", " + difference(due, copies));
      }
    }
  }

  /** Each part that is missing must have lost its own partition's end, or else its decision. */
  private boolean mayBeTorn(Transaction transaction) {
    return transaction.parts().stream()
        .filter(part -> !committed.contains(part.message()))
        .allMatch(
            part ->
                wasInRecovery(
                    transaction, loss -> loss.touches(record.ledger.topic, part.partition())));
  }

  /** A restore tears no transaction, so only a recovery counts: of a coordinator, or of these. */
  private boolean wasInRecovery(Transaction transaction, Predicate<Loss> touchesParticipant) {
    return history.losses.stream()
        .filter(loss -> loss.kind() == Loss.Kind.RECOVERY)
        .filter(loss -> loss.covers(transaction.beganNanos(), transaction.endedNanos()))
        .anyMatch(touchesParticipant.or(loss -> loss.touches(Topic.TRANSACTIONS)));
  }

  /** The messages that a recovery may have taken from this partition, its copy or its offset. */
  private Set<Long> shakenIn(int partition) {
    Predicate<Loss> touchesCopying =
        loss ->
            loss.touches(record.ledger.topic, partition)
                || loss.touches(record.mirror.topic, partition)
                || loss.touchesGroup(LedgerCopier.GROUP, history.nodes);
    return Stream.concat(record.written.stream(), record.copied.stream())
        .filter(transaction -> wasInRecovery(transaction, touchesCopying))
        .flatMap(TransactionChecker::messagesOf)
        .collect(Collectors.toSet());
  }

  private static String difference(List<Long> due, List<Long> copies) {
    int same = 0;
    while (same < Math.min(due.size(), copies.size()) && due.get(same).equals(copies.get(same))) {
      same++;
    }
    return "after %d messages, the ledger below the group's offset has %s and the mirror %s"
        .formatted(
            same,
            due.stream().skip(same).limit(5).toList(),
            copies.stream().skip(same).limit(5).toList());
  }

  private static List<Long> without(Collection<Long> messages, Set<Long> others) {
    return messages.stream().filter(message -> !others.contains(message)).toList();
  }

  private static Stream<Long> messagesOf(Transaction transaction) {
    return transaction.parts().stream().map(Part::message);
  }
}
