package dev.keelson.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.stream.Ledger.Standing;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What takes too many messages or producers for a story, or what no simulated client sends. */
class LedgerTest {

  private static final int BILLION = 1_000_000_000;

  private final Ledger ledger = new Ledger();
  private long lastIndex;

  @Test
  void sequenceNumbersWrapAndRetriesFromEitherSideAreKnown() {
    save(batch(1, 0, 0, BILLION));
    save(batch(1, 0, BILLION, BILLION));
    save(batch(1, 0, 2 * BILLION, Integer.MAX_VALUE - 2 * BILLION));
    save(batch(1, 0, Integer.MAX_VALUE, 3));
    append(batch(1, 0, 2, 1));
    long wrap = 1L << 31;

    assertThat(ledger.standingOf(batch(1, 0, 3, 1))).isEqualTo(Standing.NEXT);
    assertThat(ledger.standingOf(batch(1, 0, 2, 1)))
        .isEqualTo(new Standing.Repeat(wrap + 2, false));
    assertThat(ledger.standingOf(batch(1, 0, 9, 1))).isEqualTo(new Standing.Early(3));
    ledger.commit(lastIndex);
    assertThat(ledger.standingOf(batch(1, 0, Integer.MAX_VALUE, 3)))
        .isEqualTo(new Standing.Repeat(wrap - 1, true));
  }

  @Test
  void newEpochFencesTheOldEvenIfThatHadJustWrappedToZero() {
    save(batch(1, 0, 0, Integer.MAX_VALUE));
    save(batch(1, 0, Integer.MAX_VALUE, 1));
    save(batch(1, 1, 0, 1));

    assertThat(ledger.standingOf(batch(1, 0, 1, 1))).isEqualTo(new Standing.Fenced());
  }

  @Test
  void sequenceNumberFarBeyondAProducersFewIsNoDuplicate() {
    save(batch(1, 0, 0, 5));

    assertThat(ledger.standingOf(batch(1, 0, Integer.MAX_VALUE, 1)))
        .isEqualTo(new Standing.Early(5));
  }

  @Test
  void retryThatIsCutDifferentlyIsSavedOnlyWhenAllOfItIs() {
    save(batch(1, 0, 0, 2));
    append(batch(1, 0, 2, 2));

    assertThat(ledger.standingOf(batch(1, 0, 1, 2))).isEqualTo(new Standing.Repeat(1, false));
    assertThat(ledger.standingOf(batch(1, 0, 3, 2))).isEqualTo(new Standing.Overlap(4));
  }

  @Test
  void producerThatWroteLongestAgoIsForgottenFirst() {
    save(batch(1, 0, 0, 1));
    for (int other = 2; other <= Producers.REMEMBERED * 11 / 10; other++) {
      save(batch(other, 0, 0, 1));
      if (other == Producers.REMEMBERED) {
        save(batch(1, 0, 1, 1));
      }
    }

    assertThat(ledger.standingOf(batch(1, 0, 0, 1))).isEqualTo(new Standing.Repeat(0, true));
    assertThat(ledger.standingOf(batch(2, 0, 1, 1))).isEqualTo(new Standing.Early(0));
    assertThat(ledger.producerCount()).isGreaterThanOrEqualTo(Producers.REMEMBERED);
  }

  @Test
  void trimNeverMovesTheStartBackNorBeyondTheEnd() {
    save(batch(1, 0, 0, 10));

    assertThat(startAfterTrimBefore(6)).isEqualTo(6);
    assertThat(startAfterTrimBefore(3)).isEqualTo(6);
    assertThat(startAfterTrimBefore(99)).isEqualTo(10);
  }

  @Test
  void truncatedEntriesLeaveNothingBehind() {
    append(batch(1, 0, 0, 1));
    append(Entry.Kind.FORGET, 0, ByteBuffer.allocate(4));

    ledger.truncateAfter(0);

    assertThat(ledger.isForgetting()).isFalse();
    assertThat(ledger.uncommittedBytes()).isZero();
  }

  private long startAfterTrimBefore(long offset) {
    append(Entry.Kind.TRIM, 0, ByteBuffer.allocate(8).putLong(0, offset));
    ledger.commit(lastIndex);
    return ledger.startOffset();
  }

  private void save(ByteBuffer payload) {
    append(payload);
    ledger.commit(lastIndex);
  }

  private void append(ByteBuffer payload) {
    append(Entry.Kind.DATA, Payload.records(payload), payload);
  }

  private void append(Entry.Kind kind, int records, ByteBuffer payload) {
    ledger.appended(new Entry(++lastIndex, 1, kind, records, 0, payload));
  }

  private static ByteBuffer batch(long producer, int epoch, int sequence, int records) {
    return Payload.of(producer, Headers.batch(producer, epoch, sequence, records));
  }
}
