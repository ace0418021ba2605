package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.ClientHistory.Answer;
import dev.keelson.chaos.ClientHistory.Commit;
import dev.keelson.chaos.ClientHistory.Freeze;
import dev.keelson.chaos.ClientHistory.Publish;
import dev.keelson.chaos.ClientHistory.Query;
import dev.keelson.chaos.ClientHistory.Read;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Each test plants one violation in a correct history. Message n is sent at 10n, answered at 10n+5.
 */
class CheckerTest {
  private final ClientHistory history = new ClientHistory();

  @Test
  void honestHistoryPasses() {
    publish(1, "scanner", Answer.SAVED, 0);
    publish(2, "", Answer.REFUSED, ClientHistory.NO_OFFSET);
    publish(3, "", Answer.UNKNOWN, ClientHistory.NO_OFFSET);
    publish(4, "", Answer.UNKNOWN, ClientHistory.NO_OFFSET);
    publish(5, "scanner", Answer.SAVED, 1);
    history.reads.add(new Read("reader", 0, 0, 0, 1, 14));
    history.endOffsets.add(new Query(0, 16, 60, 1));
    history.commits.add(new Commit(0, 20, 25, true, 1));
    history.committedOffsets.add(new Query(0, 24, 26, 0));
    history.committedOffsets.add(new Query(0, 26, 27, 1));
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
    publish(1, "", Answer.UNKNOWN, ClientHistory.NO_OFFSET);
    publish(2, "", Answer.SAVED, 0);

    assertThat(brokenBy(1L, 2L)).containsExactly(Promise.SAVED_STAYS);
  }

  @Test
  void catchesAFlippedBit() {
    publish(1, "", Answer.UNKNOWN, ClientHistory.NO_OFFSET);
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
    publish(1, "", Answer.REFUSED, ClientHistory.NO_OFFSET);

    assertThat(brokenBy(1L)).containsExactly(Promise.REFUSED_IS_NOT_STORED);
  }

  @Test
  void catchesPipelinedMessagesThatSwappedPlaces() {
    history.publishes.add(new Publish(1, 0, "scanner", 1, 9, Answer.SAVED, 1));
    history.publishes.add(new Publish(2, 0, "scanner", 2, 9, Answer.SAVED, 0));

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
    history.reads.add(new Read("reader", 0, 0, 1, 2, 30));

    assertThat(brokenBy(1L, 2L)).containsExactly(Promise.ONE_PREFIX);
  }

  @Test
  void catchesAReadOfWhatWasNeverSaved() {
    publish(1, "", Answer.UNKNOWN, ClientHistory.NO_OFFSET);
    publish(2, "", Answer.SAVED, 0);
    history.reads.add(new Read("reader", 0, 0, 0, 1, 30));

    assertThat(brokenBy(2L)).containsExactly(Promise.ONE_PREFIX);
  }

  @Test
  void catchesAnEndOffsetFromADeposedLeader() {
    publish(1, "", Answer.SAVED, 0);
    history.endOffsets.add(new Query(0, 16, 17, 0));

    assertThat(brokenBy(1L)).containsExactly(Promise.END_OFFSET_IS_TRUE);
  }

  @Test
  void catchesACommittedOffsetThatWentBackOrWasNeverCommitted() {
    history.commits.add(new Commit(0, 1, 2, true, 7));
    history.committedOffsets.add(new Query(0, 3, 4, 0));
    history.committedOffsets.add(new Query(0, 5, 6, 8));

    assertThat(brokenBy()).containsExactly(Promise.COMMIT_STAYS, Promise.COMMIT_STAYS);
  }

  @Test
  void catchesAnAcknowledgmentWhileDisksWereFrozen() {
    publish(1, "", Answer.SAVED, 0);
    history.freezes.add(new Freeze(9, 16));

    assertThat(brokenBy(1L)).containsExactly(Promise.NO_MAJORITY_NO_ANSWER);
  }

  private void publish(long message, String orderedBy, Answer answer, long offset) {
    history.publishes.add(
        new Publish(message, 0, orderedBy, 10 * message, 10 * message + 5, answer, offset));
  }

  private List<Promise> brokenBy(Long... log) {
    return Checker.check(history, List.of(List.of(log))).stream()
        .map(Promise.Breach::promise)
        .toList();
  }
}
