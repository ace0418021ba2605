package dev.keelson.bench.audit;

import static dev.keelson.bench.result.Findings.Violation.CORRUPT;
import static dev.keelson.bench.result.Findings.Violation.DUPLICATED;
import static dev.keelson.bench.result.Findings.Violation.GAP;
import static dev.keelson.bench.result.Findings.Violation.LOST;
import static dev.keelson.bench.result.Findings.Violation.MOVED;
import static dev.keelson.bench.result.Findings.Violation.OUT_OF_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Findings;
import dev.keelson.bench.result.Findings.Violation;
import dev.keelson.bench.result.Workload.Sizes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two producers take turns on an honest stream. Each test then plants one fault in it. */
class AuditTest {
  private static final int STREAM = 7;
  private static final long START = 1000;
  private static final int MESSAGES = 100;
  private static final long KEPT_MILLIS = 5000;
  private static final long OLD_ENOUGH_NANOS = 6_000_000_000L;

  private final Payloads payloads = Payloads.of(42, Sizes.USUAL);
  private final Findings findings = new Findings();
  private RecentAcks recentAcks = new RecentAcks(target(-1), payloads.maxBytes());
  private Audit audit = new Audit(target(-1), payloads, recentAcks, findings);
  private final List<byte[]> log = new ArrayList<>();
  private final List<AckedOffsets> acked = Arrays.asList(AckedOffsets.NONE, AckedOffsets.NONE);

  AuditTest() {
    for (int i = 0; i < MESSAGES; i++) {
      log.add(message(STREAM, i % 2, i / 2));
      acknowledge(i % 2, START + i);
    }
  }

  @Test
  void honestStreamPasses() {
    assertThat(readAll()).isEmpty();
    assertThat(findings.verifiedReads()).isEqualTo(MESSAGES);
  }

  @Test
  void messagesSavedButNotYetAcknowledgedAreNoFault() {
    for (int i = 0; i < AckedOffsets.MAX_IN_FLIGHT; i++) {
      log.add(message(STREAM, 0, MESSAGES / 2 + i));
    }
    assertThat(readAll()).isEmpty();
  }

  @Test
  void lostTail() {
    log.subList(MESSAGES - 3, MESSAGES).clear();
    assertThat(readAll()).isEqualTo(Map.of(LOST, 3L));
  }

  @Test
  void consumerThatStalledHasLostNothing() {
    readUpTo(40);
    assertThat(finish()).isEmpty();
    assertThat(findings.stalledUnread()).isEqualTo(60);
  }

  @Test
  void leaderThatAnswersNothingHasLostNothing() {
    readUpTo(40);
    audit.finish(acked);
    assertThat(findings.violations()).isEmpty();
    assertThat(findings.stalledUnread()).isEqualTo(60);
  }

  @Test
  void lostTailIsFoundThoughTheConsumerStalled() {
    log.removeLast();
    readUpTo(40);
    assertThat(finish()).containsOnlyKeys(LOST);
  }

  @Test
  void lastMessageReplacedByAnotherProducersIsLostWhateverTheLeaderSays() {
    log.set(MESSAGES - 1, message(STREAM, 0, MESSAGES / 2));
    readUpTo(MESSAGES);
    audit.finish(acked);
    assertThat(findings.violations()).isEqualTo(Map.of(LOST, 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {41, 70, MESSAGES - 1, MESSAGES})
  void consumerThatFellBehindTheRetentionHasLostNothing(int start) {
    readUpTo(40);
    audit.startsAt(START + start, OLD_ENOUGH_NANOS);
    assertThat(readAll()).isEmpty();
    assertThat(findings.expiredUnread()).isEqualTo(start - 40);
    assertThat(findings.stalledUnread()).isZero();
  }

  @Test
  void messagesTakenBeforeTheirTimeAreLost() {
    readUpTo(40);
    audit.startsAt(START + 70, OLD_ENOUGH_NANOS / 2);
    assertThat(readAll()).isEqualTo(Map.of(LOST, 30L));
  }

  @Test
  void youngMessagesThatGoWithOldOnesAreLost() {
    // One message every 200 ms, of which the last 24 are younger than the retention.
    for (int i = 0; i < MESSAGES; i++) {
      recentAcks.add(START + i, i * 200_000_000L);
    }
    audit.startsAt(START + 90, MESSAGES * 200_000_000L);
    assertThat(readAll()).isEqualTo(Map.of(LOST, 14L));
    assertThat(findings.expiredUnread()).isEqualTo(76);
  }

  @Test
  void messagesThatGoFromAStreamFarBelowItsLimitInBytesAreLost() {
    sendWithLimitInBytes(10_000_000_000L);
    audit.startsAt(START + 70, 0);
    assertThat(readAll()).isEqualTo(Map.of(LOST, 70L));
  }

  @Test
  void limitInBytesExcusesAllButTheNewestMessages() {
    sendWithLimitInBytes(50 * 1_000);
    audit.startsAt(START + 90, 0);
    // Fifty fit in the limit, and ten more may have been in flight.
    assertThat(findings.expiredUnread()).isBetween(50L, 63L);
    assertThat(readAll()).isEqualTo(Map.of(LOST, 90 - findings.expiredUnread()));
  }

  /** Each message counts as 1,000 bytes. */
  private void sendWithLimitInBytes(long keptBytes) {
    recentAcks = new RecentAcks(target(keptBytes), 744);
    audit = new Audit(target(keptBytes), payloads, recentAcks, findings);
    for (int i = 0; i < MESSAGES; i++) {
      recentAcks.sent(744);
      recentAcks.add(START + i, 0);
    }
  }

  private static Target target(long keptBytes) {
    var leader = new KnownLeader(new Broker(1, "", 0), 0);
    return new Target(STREAM, "scans", "", List.of(1), leader, START, KEPT_MILLIS, keptBytes, 1, 2);
  }

  @Test
  void lossThatWasReadPastIsNotHiddenByALaterExpiry() {
    log.set(MESSAGES - 1, message(STREAM, 0, MESSAGES / 2));
    acknowledge(0, START + MESSAGES - 1);
    acknowledge(0, START + MESSAGES);
    readUpTo(MESSAGES);
    audit.startsAt(START + MESSAGES + 1, OLD_ENOUGH_NANOS);
    audit.finish(acked);
    assertThat(findings.violations()).isEqualTo(Map.of(LOST, 1L));
  }

  @Test
  void lossJustAfterWhatExpiredIsFound() {
    log.remove(40);
    audit.startsAt(START + 40, OLD_ENOUGH_NANOS);
    assertThat(readAll()).isEqualTo(Map.of(LOST, 1L));
  }

  @Test
  void faultsAfterWhatExpiredAreStillFound() {
    audit.startsAt(START + 40, OLD_ENOUGH_NANOS);
    log.remove(60);
    log.removeLast();
    assertThat(readAll()).containsOnlyKeys(OUT_OF_ORDER, LOST);
  }

  @Test
  void messageLostFromTheMiddleWithTheOffsetsClosedUp() {
    log.remove(40);
    assertThat(readAll()).containsOnlyKeys(OUT_OF_ORDER, MOVED);
  }

  @Test
  void holeInTheOffsets() {
    audit.read(START, ByteBuffer.wrap(log.get(0)));
    audit.read(START + 2, ByteBuffer.wrap(log.get(1)));
    assertThat(findings.violations()).containsOnlyKeys(GAP);
  }

  @Test
  void retryStoredTwice() {
    log.add(log.getLast());
    assertThat(readAll()).isEqualTo(Map.of(DUPLICATED, 1L));
  }

  @Test
  void oneProducersMessagesSwapped() {
    Collections.swap(log, 40, 42);
    assertThat(readAll()).containsKey(OUT_OF_ORDER);
  }

  @Test
  void twoProducersMessagesSwapped() {
    Collections.swap(log, 40, 41);
    assertThat(readAll()).isEqualTo(Map.of(MOVED, 2L));
  }

  @Test
  void acknowledgmentWithAWrongOffset() {
    log.add(message(STREAM, 0, MESSAGES / 2));
    acknowledge(0, 0);
    assertThat(readAll()).isEqualTo(Map.of(MOVED, 1L));
  }

  @Test
  void messageOfAnotherStream() {
    log.set(40, message(STREAM + 1, 0, 20));
    assertThat(readAll()).containsKey(CORRUPT);
  }

  @Test
  void shortenedMessage() {
    log.set(40, Arrays.copyOf(log.get(40), log.get(40).length - 1));
    assertThat(readAll()).containsKey(CORRUPT);
  }

  @Test
  void anyFlippedBit() {
    byte[] bytes = log.getFirst();
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(audit.read(START + bit, ByteBuffer.wrap(damaged))).isFalse();
    }
    assertThat(findings.violations()).isEqualTo(Map.of(CORRUPT, 8L * bytes.length));
  }

  private byte[] message(int stream, int producer, int sequence) {
    ByteBuffer message = payloads.message(stream, producer, sequence, 1_000_000L * sequence);
    var bytes = new byte[message.remaining()];
    message.get(bytes);
    return bytes;
  }

  private void acknowledge(int producer, long offset) {
    acked.set(producer, acked.get(producer).and(offset));
  }

  private Map<Violation, Long> readAll() {
    readUpTo(log.size());
    return finish();
  }

  private void readUpTo(int end) {
    for (int i = (int) (audit.nextOffset() - START); i < end; i++) {
      audit.read(START + i, ByteBuffer.wrap(log.get(i)));
    }
  }

  private Map<Violation, Long> finish() {
    audit.endsAt(START + log.size());
    audit.finish(acked);
    return findings.violations();
  }
}
