package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.ClientHistory.Freeze;
import dev.keelson.chaos.StreamRecord.Answer;
import dev.keelson.chaos.StreamRecord.Commit;
import dev.keelson.chaos.StreamRecord.Log;
import dev.keelson.chaos.StreamRecord.Publish;
import dev.keelson.chaos.StreamRecord.Query;
import dev.keelson.chaos.StreamRecord.Read;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Each test plants one violation in a correct history. Message n is sent at 10n, answered at 10n+5.
 */
class CheckerTest {
  private static final long JUMPED = 2_000_000_000;

  private final ClientHistory history = new ClientHistory();
  private final StreamRecord stream = new StreamRecord("scans", 1, false);

  @Test
  void honestHistoryPasses() {
    publish(1, "scanner", Answer.SAVED, 0);
    publish(2, "", Answer.REFUSED, StreamRecord.NO_OFFSET);
    publish(3, "", Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    publish(4, "", Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    publish(5, "scanner", Answer.SAVED, 1);
    stream.reads.add(new Read("reader", 0, 0, 0, 1, 14));
    stream.endOffsets.add(new Query(0, 16, 60, 1));
    stream.commits.add(new Commit(0, 20, 25, true, 1));
    stream.committedOffsets.add(new Query(0, 24, 26, 0));
    stream.committedOffsets.add(new Query(0, 26, 27, 1));
    history.freezes.add(new Freeze(45, 54));

    assertThat(brokenBy(1L, 5L, 3L)).isEmpty();
  }

  @Test
  void catchesALoss() {
    publish(1, "", Answer.SAVED, 0);
    publish(2, "", Answer.SAVED, 1);

    assertThat(brokenBy(1L)).containsExactly(Promise.SAVED_STAYS);
  }

  @Test
  void catchesAMessageThatHasMoved() {
    publish(1, "", Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    publish(2, "", Answer.SAVED, 0);

    assertThat(brokenBy(1L, 2L)).containsExactly(Promise.SAVED_STAYS);
  }

  @Test
  void catchesAFlippedBit() {
    publish(1, "", Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    byte[] bytes = ChaosMessage.bytes(1);
    bytes[bytes.length - 1] ^= 1;

    assertThat(brokenBy(ChaosMessage.idOf(bytes))).containsExactly(Promise.NOTHING_INVENTED);
  }

  @Test
  void catchesADuplicate() {
    publish(1, "scanner", Answer.SAVED, 0);

    assertThat(brokenBy(1L, 1L)).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void catchesARefusedMessageThatWasStored() {
    publish(1, "", Answer.REFUSED, StreamRecord.NO_OFFSET);

    assertThat(brokenBy(1L)).containsExactly(Promise.REFUSED_IS_NOT_STORED);
  }

  @Test
  void catchesPipelinedMessagesThatSwappedPlaces() {
    stream.publishes.add(new Publish(1, 0, "scanner", 1, 9, Answer.SAVED, 1));
    stream.publishes.add(new Publish(2, 0, "scanner", 2, 9, Answer.SAVED, 0));

    assertThat(brokenBy(2L, 1L)).containsExactly(Promise.PRODUCER_ORDER);
  }

  @Test
  void catchesAMessageThatOvertookOneSavedBeforeItWasSent() {
    publish(1, "", Answer.SAVED, 1);
    publish(2, "", Answer.SAVED, 0);

    assertThat(brokenBy(2L, 1L)).containsExactly(Promise.REAL_TIME_ORDER);
  }

  @Test
  void catchesAReaderThatWasGivenAGap() {
    publish(1, "", Answer.SAVED, 0);
    publish(2, "", Answer.SAVED, 1);
    stream.reads.add(new Read("reader", 0, 0, 1, 2, 30));

    assertThat(brokenBy(1L, 2L)).containsExactly(Promise.ONE_PREFIX);
  }

  @Test
  void catchesAReadOfWhatWasNeverSaved() {
    publish(1, "", Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    publish(2, "", Answer.SAVED, 0);
    stream.reads.add(new Read("reader", 0, 0, 0, 1, 30));

    assertThat(brokenBy(2L)).containsExactly(Promise.ONE_PREFIX);
  }

  @Test
  void catchesAnEndOffsetFromADeposedLeader() {
    publish(1, "", Answer.SAVED, 0);
    stream.endOffsets.add(new Query(0, 16, 17, 0));

    assertThat(brokenBy(1L)).containsExactly(Promise.END_OFFSET_IS_TRUE);
  }

  @Test
  void catchesACommittedOffsetThatWentBackOrWasNeverCommitted() {
    stream.commits.add(new Commit(0, 1, 2, true, 7));
    stream.committedOffsets.add(new Query(0, 3, 4, 0));
    stream.committedOffsets.add(new Query(0, 5, 6, 8));

    assertThat(brokenBy()).containsExactly(Promise.COMMIT_STAYS, Promise.COMMIT_STAYS);
  }

  @Test
  void catchesAnAcknowledgmentWhileDisksWereFrozen() {
    publish(1, "", Answer.SAVED, 0);
    history.freezes.add(new Freeze(9, 16));

    assertThat(brokenBy(1L)).containsExactly(Promise.NO_MAJORITY_NO_ANSWER);
  }

  @Test
  void catchesEachWrongThatARunCanPlant() {
    publish(1, "", Answer.SAVED, 0);
    publish(2, "", Answer.SAVED, 1);
    stream.commits.add(new Commit(0, 30, 35, true, 1));
    assertThat(brokenBy(1L, 2L)).isEmpty();

    assertThat(Workload.plants(MessageWrongs.ALL, stream::copy, one -> Checker.check(history, one)))
        .allSatisfy((wrong, check) -> assertThat(check.get().breaches()).as(wrong).isNotEmpty());
  }

  @Test
  void aRecoveryExcusesOnlyWhatItGaveUpAndCountsThat() {
    loseTheSecondOfThree(Loss.Kind.RECOVERY, 0);
    stream.reads.add(new Read("reader", 0, 1, 1, 2, 26));
    stream.reads.add(new Read("reader", 0, 2, JUMPED, 3, 40));

    assertThat(brokenBy(Map.of(0L, 1L, JUMPED, 3L))).isEmpty();
    assertThat(Checker.check(history, stream).excuses().values()).containsExactly(1L, 1L);
    assertThat(brokenBy(Map.of(JUMPED, 3L))).contains(Promise.SAVED_STAYS);
    assertThat(brokenBy(Map.of(0L, 1L))).contains(Promise.SAVED_STAYS);
  }

  @Test
  void catchesARestoreThatLacksAnOldMessage() {
    loseTheSecondOfThree(Loss.Kind.RESTORE, 26);

    assertThat(brokenBy(Map.of(0L, 1L, JUMPED, 3L))).containsExactly(Promise.SAVED_STAYS);
  }

  @Test
  void catchesAGivenUpMessageThatDoesNotComeBackWithItsDisk() {
    history.returned.put(loseTheSecondOfThree(Loss.Kind.RECOVERY, 0), Set.of());

    assertThat(brokenBy(Map.of(0L, 1L, JUMPED, 3L))).containsExactly(Promise.GIVEN_UP_COMES_BACK);
  }

  @Test
  void catchesADeviceThatIsNotToldOfItsLoss() {
    loseTheSecondOfThree(Loss.Kind.RECOVERY, 0);
    stream.unbrokenProducers.add("scanner");

    assertThat(brokenBy(Map.of(0L, 1L, JUMPED, 3L))).containsExactly(Promise.LOSS_IS_TOLD);
  }

  @Test
  void catchesACommitFromBeforeALossThatWentBack() {
    loseTheSecondOfThree(Loss.Kind.RESTORE, 20);
    stream.commits.add(new Commit(0, 16, 17, true, 1));
    stream.commits.add(new Commit(0, 26, 27, true, 2));
    stream.committedOffsets.add(new Query(0, 40, 41, 0));
    stream.committedOffsets.add(new Query(0, 42, 43, 1));

    assertThat(brokenBy(Map.of(0L, 1L, JUMPED, 3L))).containsExactly(Promise.COMMIT_STAYS);
  }

  private Loss loseTheSecondOfThree(Loss.Kind kind, long fromNanos) {
    publish(1, "scanner", Answer.SAVED, 0);
    publish(2, "scanner", Answer.SAVED, 1);
    publish(3, "scanner", Answer.SAVED, JUMPED);
    var loss = new Loss(kind, fromNanos, 29, Map.of(stream.partitions.getFirst(), 1L));
    history.lossEnds(loss);
    return loss;
  }

  private void publish(long message, String orderedBy, Answer answer, long offset) {
    stream.publishes.add(
        new Publish(message, 0, orderedBy, 10 * message, 10 * message + 5, answer, offset));
  }

  private List<Promise> brokenBy(Long... log) {
    var messages = new TreeMap<Long, Long>();
    List.of(log).forEach(message -> messages.put((long) messages.size(), message));
    return brokenBy(messages);
  }

  private List<Promise> brokenBy(Map<Long, Long> messages) {
    var log = new TreeMap<>(messages);
    stream.logs.clear();
    stream.logs.add(new Log(log, log.isEmpty() ? 0 : log.lastKey() + 1));
    return Checker.check(history, stream).breaches().entrySet().stream()
        .flatMap(
            all ->
                Collections.nCopies(all.getValue().size(), Promise.valueOf(all.getKey())).stream())
        .toList();
  }
}
