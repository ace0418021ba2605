package dev.keelson.chaos;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writers' transactions in a ledger, and those that copy the ledger to its mirror. */
final class TransactionRecord {
  static final int PARTITIONS = 4;

  /** For a transaction whose producer never asked for a commit. */
  static final long NEVER = Long.MAX_VALUE;

  enum Outcome {
    COMMITTED,
    /** Its producer aborted it, or left it open. */
    DROPPED,
    /** Its commit was answered with an error. */
    REFUSED,
    UNKNOWN
  }

  record Part(long message, int partition, long offset) {}

  /** {@code wasFenced} says that a successor had started before the commit was asked for. */
  record Transaction(
      String producer,
      List<Part> parts,
      long beganNanos,
      long commitAskedNanos,
      long endedNanos,
      Outcome outcome,
      boolean wasFenced) {}

  /** A message that was alone on its way, and whose producer was told that it is fenced. */
  record FencedSend(long message, boolean wasRetried) {}

  final StreamRecord ledger;
  final StreamRecord mirror;
  final Queue<Transaction> written = new ConcurrentLinkedQueue<>();

  /** Each writer's last request to commit. Readers may see it long before it is answered. */
  final Map<String, List<Part>> committing = new ConcurrentHashMap<>();

  final Queue<Transaction> copied = new ConcurrentLinkedQueue<>();
  final Queue<FencedSend> fencedSends = new ConcurrentLinkedQueue<>();

  /** All that the ledger holds in the end, aborted or not. */
  final Set<Long> stored = new HashSet<>();

  /** The copiers' committed offset in each partition, in the end. */
  final Map<Integer, Long> copiedBelow = new HashMap<>();

  TransactionRecord() {
    this(
        new StreamRecord("ledger", PARTITIONS, true), new StreamRecord("mirror", PARTITIONS, true));
  }

  private TransactionRecord(StreamRecord ledger, StreamRecord mirror) {
    this.ledger = ledger;
    this.mirror = mirror;
  }

  TransactionRecord copy() {
    var copy = new TransactionRecord(ledger.copy(), mirror.copy());
    copy.written.addAll(written);
    copy.copied.addAll(copied);
    copy.fencedSends.addAll(fencedSends);
    copy.stored.addAll(stored);
    copy.copiedBelow.putAll(copiedBelow);
    return copy;
  }
}
