package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Read;
import dev.keelson.chaos.TransactionRecord.FencedSend;
import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** Wrongs to plant in a sound record, in which a transaction was committed and copied. */
final class TransactionWrongs {
  static final Map<String, Consumer<TransactionRecord>> ALL =
      Map.of(
          "a lost commit", record -> first(record).parts().forEach(part -> lose(record, part)),
          "a torn transaction", TransactionWrongs::tear,
          "an aborted message that is read", record -> retell(record, Outcome.DROPPED, false),
          "a refused commit that took effect", record -> retell(record, Outcome.REFUSED, false),
          "a fenced producer's commit", record -> retell(record, Outcome.UNKNOWN, true),
          "an open transaction that is read", TransactionWrongs::readEarly,
          "a fenced send that is stored",
              record -> record.fencedSends.add(new FencedSend(firstPart(record).message(), false)),
          "a message that is not copied", record -> mirror(record).pollFirstEntry(),
          "a message that is copied twice",
              record -> mirror(record).put(Long.MAX_VALUE, firstPart(record).message()),
          "copies without their group's offsets", record -> record.copiedBelow.clear());

  private TransactionWrongs() {}

  private static void tear(TransactionRecord record) {
    lose(record, firstPart(record));
    retell(record, Outcome.UNKNOWN, false);
  }

  private static void lose(TransactionRecord record, Part part) {
    for (StreamRecord stream : new StreamRecord[] {record.ledger, record.mirror}) {
      stream.logs.get(part.partition()).messages().values().remove(part.message());
      stream.reads.removeIf(read -> read.message() == part.message());
    }
  }

  private static void retell(TransactionRecord record, Outcome outcome, boolean wasFenced) {
    Transaction told = first(record);
    record.written.remove(told);
    record.written.add(
        new Transaction(
            told.producer(),
            told.parts(),
            told.beganNanos(),
            told.commitAskedNanos(),
            told.endedNanos(),
            outcome,
            wasFenced));
  }

  private static void readEarly(TransactionRecord record) {
    Part part = firstPart(record);
    long atNanos = first(record).commitAskedNanos() - 1;
    record.ledger.reads.add(
        new Read(
            "planted", part.partition(), part.offset(), part.offset(), part.message(), atNanos));
  }

  private static NavigableMap<Long, Long> mirror(TransactionRecord record) {
    return record.mirror.logs.get(firstPart(record).partition()).messages();
  }

  private static Part firstPart(TransactionRecord record) {
    return first(record).parts().getFirst();
  }

  private static Transaction first(TransactionRecord record) {
    return record.written.stream()
        .filter(one -> one.outcome() == Outcome.COMMITTED)
        .findFirst()
        .orElseThrow();
  }
}
