package dev.keelson.partition;

import java.util.List;

/**
 * The history of a partition in which a read was made. A reader that keeps its {@link #id} and its
 * epoch can tell later how much of what it has read is still the partition's.
 *
 * @param epoch the leader epoch in which the read was made
 * @param recoveries oldest first
 */
public record ReadHistory(int epoch, List<Recovery> recoveries) {
  /** Of a read that does not say. */
  public static final ReadHistory UNTOLD = new ReadHistory(0, List.of());

  /**
   * A recovery kept the offsets below {@code keptOffset}, and went on at {@code resumeOffset}.
   *
   * @param keptEpoch the survivor's last leader epoch
   * @param safeOffset from here on, the leaders of later epochs may have served other messages
   */
  public record Recovery(int keptEpoch, long safeOffset, long keptOffset, long resumeOffset) {}

  /** The last recovery's resume offset, which is drawn at random, or 0. */
  public long id() {
    return recoveries.isEmpty() ? 0 : recoveries.getLast().resumeOffset;
  }

  /** The offset below which this history is certain to agree with one in which a read was made. */
  public long sharedWith(long otherId, int otherEpoch) {
    long shared = Long.MAX_VALUE;
    for (Recovery recovery : recoveries.reversed()) {
      if (recovery.resumeOffset == otherId) {
        return shared;
      }
      shared =
          Math.min(
              shared, otherEpoch <= recovery.keptEpoch ? recovery.keptOffset : recovery.safeOffset);
    }
    return otherId == 0 ? shared : 0; // Nothing is known of where a rival recovery began.
  }

  /** The same for a reader of which only the offset is known. */
  public long sharedWithReaderAt(long offset) {
    long shared = Long.MAX_VALUE;
    for (Recovery recovery : recoveries) {
      shared = offset < recovery.resumeOffset ? Math.min(shared, recovery.safeOffset) : shared;
    }
    return shared;
  }

  /** Whether the offset is within a jump, and neither of its ends. */
  public boolean isInJump(long offset) {
    return recoveries.stream()
        .anyMatch(each -> each.keptOffset < offset && offset < each.resumeOffset);
  }

  /** The first offset from {@code offset} on that no recovery has jumped over. */
  public long afterJumps(long offset) {
    long after = offset;
    for (Recovery recovery : recoveries) {
      after = recovery.keptOffset <= after ? Math.max(after, recovery.resumeOffset) : after;
    }
    return after;
  }
}
