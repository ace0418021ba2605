package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.StreamRecord.Log;
import dev.keelson.chaos.StreamRecord.Read;
import dev.keelson.chaos.TransactionRecord.FencedSend;
import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The record has an aborted message, and then a commit in two partitions that is copied. */
class TransactionCheckerTest {
  private final ClientHistory history = new ClientHistory();
  private final TransactionRecord record = new TransactionRecord();

  TransactionCheckerTest() {
    List<Part> aborted = List.of(new Part(1, 0, 0));
    List<Part> parts = List.of(new Part(2, 0, 2), new Part(3, 1, 0));
    record.written.add(
        new Transaction("w", aborted, 1, TransactionRecord.NEVER, 5, Outcome.DROPPED, false));
    record.written.add(new Transaction("w", parts, 10, 15, 20, Outcome.COMMITTED, false));
    record.stored.addAll(List.of(1L, 2L, 3L));
    record.ledger.logs.addAll(List.of(log(2, 2), log(0, 3)));
    record.ledger.reads.add(new Read("reader", 0, 0, 2, 2, 18));
    record.mirror.logs.addAll(List.of(log(0, 2), log(0, 3)));
    record.copiedBelow.putAll(Map.of(0, 4L, 1, 2L));
  }

  @Test
  void soundRecordPassesWithNoExcuse() {
    assertThat(check().breaches()).isEmpty();
    assertThat(check().excuses()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "a lost commit, SAVED_STAYS",
    "a torn transaction, TRANSACTION_IS_WHOLE",
    "an aborted message that is read, REFUSED_IS_NOT_STORED",
    "a refused commit that took effect, REFUSED_IS_NOT_STORED",
    "a fenced producer's commit, FENCED_COMMITS_NOTHING",
    "an open transaction that is read, OPEN_IS_NOT_READ",
    "a fenced send that is stored, REFUSED_IS_NOT_STORED",
    "a message that is not copied, COPIED_ONCE",
    "a message that is copied twice, COPIED_ONCE",
    "copies without their group's offsets, COPIED_ONCE"
  })
  void catches(String wrong, String promise) {
    plant(wrong);

    assertThat(check().breaches()).containsOnlyKeys(promise);
  }

  @Test
  void aRecoveryMayTearATransactionButARestoreMayNot() {
    plant("a torn transaction");
    var safeBelow = Map.of(record.ledger.partitions.getFirst(), 0L);

    history.lossEnds(new Loss(Loss.Kind.RESTORE, 0, 30, safeBelow));
    assertThat(check().breaches()).containsOnlyKeys("TRANSACTION_IS_WHOLE");

    history.lossEnds(new Loss(Loss.Kind.RECOVERY, 0, 30, safeBelow));
    assertThat(check().breaches()).isEmpty();
    assertThat(check().excuses()).hasSize(1);
  }

  @Test
  void aRecoveryOfOtherPartitionsTearsNoTransaction() {
    plant("a torn transaction");
    var others = Map.of(record.ledger.partitions.get(1), 0L, record.mirror.partitions.get(0), 0L);

    history.lossEnds(new Loss(Loss.Kind.RECOVERY, 0, 30, others));

    assertThat(check().breaches()).containsOnlyKeys("TRANSACTION_IS_WHOLE");
  }

  @Test
  void aRefusalSpeaksOnlyOfItsOwnAttempt() {
    record.fencedSends.add(new FencedSend(1, true));

    assertThat(check().breaches()).isEmpty();
    assertThat(check().excuses()).hasSize(1);
  }

  private void plant(String wrong) {
    assertThat(TransactionWrongs.ALL).hasEntrySatisfying(wrong, plant -> plant.accept(record));
  }

  private Verdict check() {
    return TransactionChecker.check(history, record);
  }

  private static Log log(long offset, long message) {
    return new Log(new TreeMap<>(Map.of(offset, message)), offset + 2);
  }
}
