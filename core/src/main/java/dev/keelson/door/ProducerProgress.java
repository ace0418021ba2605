package dev.keelson.door;

import dev.keelson.loop.Nanos;
import dev.keelson.record.Home;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node has learnt of one producer in one stream and spread, and need not ask again in a
 * {@link Survey}. Any loop may use it: each fact stays true until a recovery or a restore, so a
 * lost update only costs a question.
 */
final class ProducerProgress {
  private static final int MAX_HOMES = 8;
  private static final int[] NO_HOMES = {};

  /** After this long a producer is asked about again, in case it was forgotten. */
  private static final long TRUSTED_NANOS = Nanos.seconds(60);

  /** The latest producers of a node, for devices that reconnect or come through a proxy. */
  static final class Table {
    private final AtomicReferenceArray<@Nullable ProducerProgress> slots =
        new AtomicReferenceArray<>(1 << 13);

    ProducerProgress find(Subject subject, @Nullable ProducerProgress ofConnection) {
      if (ofConnection != null && ofConnection.subject.equals(subject)) {
        return ofConnection;
      }
      int slot = Math.floorMod(subject.key + subject.lastPartitionId, slots.length());
      ProducerProgress found = slots.get(slot);
      if (found == null || !found.subject.equals(subject)) {
        found = new ProducerProgress(subject);
        slots.set(slot, found);
      }
      return found;
    }
  }

  /**
   * What the facts are about.
   *
   * @param lastPartitionId stands for both the stream and its spread
   * @param historiesVersion the metadata's, from before any of the facts was learnt
   */
  record Subject(long key, long lastPartitionId, long historiesVersion) {}

  private record Saved(int below, long atNanos) {}

  private final Subject subject;
  private volatile @Nullable Saved saved;

  /** The spread, partition and next number of homes that have been closed. */
  private volatile int[] closedHomes = NO_HOMES;

  /** From which number a {@link LossAudit} has had the producer send again, or -1. */
  private volatile int toldToResendFrom = -1;

  /** The first number of the request that was answered so, or -1. */
  private volatile int toldAt = -1;

  private volatile boolean hasGoneBack;
  private volatile boolean isAuditPutOff;
  private volatile boolean mayBeForgotten;
  private volatile boolean mayBeForgottenInAClosedHome;
  private volatile long storedUntilNanos = Long.MIN_VALUE;
  private volatile boolean isAudited;
  private volatile @Nullable Boolean isAfterLoss;

  private ProducerProgress(Subject subject) {
    this.subject = subject;
  }

  void forget() {
    saved = null;
    closedHomes = NO_HOMES;
  }

  /**
   * Whether a request that begins with this number needs no {@link LossAudit}. A producer that has
   * gone back as it was told is not told again, since it may no longer have the lost messages.
   */
  boolean passesAuditAt(int sequence) {
    if (sequence <= toldToResendFrom) {
      noteAudited();
    } else if (sequence < toldAt) {
      hasGoneBack = true;
    }
    return isAudited;
  }

  /** Whether any of the stream's partitions was recovered or restored. */
  boolean isAfterLoss(BooleanSupplier lookUp) {
    Boolean known = isAfterLoss;
    if (known == null) {
      known = lookUp.getAsBoolean();
      isAfterLoss = known;
    }
    return known;
  }

  void noteAudited() {
    isAudited = true;
  }

  void noteToldToResendFrom(int number, int atSequence) {
    toldToResendFrom = number;
    toldAt = atSequence;
  }

  /** Whether it has sent earlier numbers since it was told, if not the first through this node. */
  boolean hasGoneBack() {
    return hasGoneBack;
  }

  /** Whether the next audit waits until the producer writes to a partition that was cut. */
  boolean isAuditPutOff() {
    return isAuditPutOff;
  }

  void putOffAudit() {
    isAuditPutOff = true;
  }

  /** Every lower number is saved. */
  int savedBelow(long nowNanos) {
    Saved known = saved;
    return known == null || nowNanos - known.atNanos > TRUSTED_NANOS ? 0 : known.below;
  }

  void noteSavedBelow(int next, long nowNanos) {
    saved = new Saved(Math.max(next, savedBelow(nowNanos)), nowNanos);
  }

  /** Whether a home has said that it may have forgotten some of the producer's numbers. */
  boolean mayBeForgotten() {
    return mayBeForgotten;
  }

  void noteMayBeForgotten() {
    mayBeForgotten = true;
  }

  boolean mayBeForgottenInAClosedHome() {
    return mayBeForgottenInAClosedHome;
  }

  void noteMayBeForgottenInAClosedHome() {
    mayBeForgottenInAClosedHome = true;
  }

  /** If so, the producer is beyond all its old numbers. A duplicate does not show that. */
  boolean hasStoredLately(long nowNanos) {
    return nowNanos < storedUntilNanos;
  }

  void noteStored(long nowNanos) {
    storedUntilNanos = nowNanos + TRUSTED_NANOS;
  }

  @Nullable Integer nextIn(Home home) {
    int[] homes = closedHomes;
    for (int i = 0; i < homes.length; i += 3) {
      if (homes[i] == home.spread() && homes[i + 1] == home.partition()) {
        return homes[i + 2];
      }
    }
    return null;
  }

  void noteClosed(Home home, int next) {
    int[] homes = closedHomes;
    int at = homes.length;
    if (at < 3 * MAX_HOMES) {
      homes = Arrays.copyOf(homes, at + 3);
      homes[at] = home.spread();
      homes[at + 1] = home.partition();
      homes[at + 2] = next;
      closedHomes = homes;
    }
  }
}
