package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;
import java.nio.ByteBuffer;

/**
 * What a {@link Payload} says of its sender on its way to the leader. It travels in the two fields
 * that the leader overwrites in {@link Payload#stamp}, so it takes no room and is never stored.
 *
 * <p>From its lowest bit, the base offset has the user (16 bits), three bits that are not used,
 * three flags, the spread at bit 24 and the skipped numbers at bit 48. The leader epoch has the low
 * half of the metadata's version.
 */
public final class Unstamped {
  private static final int ONLY_ASKS = 1 << 19;

  private static final int REUSES_NUMBERS = 1 << 20;

  private static final int HAD_ALL_ANSWERS = 1 << 21;

  private static final int SPREAD_SHIFT = 24;
  private static final int SKIPPED_SHIFT = 48;

  private Unstamped() {}

  static long baseOffsetOf(BatchSender sender) {
    long spread = (long) sender.spread() << SPREAD_SHIFT | (long) sender.skipped() << SKIPPED_SHIFT;
    int flags = (sender.onlyAsks() ? ONLY_ASKS : 0) | (sender.reusesNumbers() ? REUSES_NUMBERS : 0);
    return sender.user() | flags | (sender.hadAllAnswers() ? HAD_ALL_ANSWERS : 0) | spread;
  }

  /** See {@link BatchSender#user}. */
  public static int user(ByteBuffer payload) {
    return (int) Payload.baseOffset(payload) & BatchSender.MAX_USER;
  }

  /** Whether the sender only asks, so that the batch must not be stored. */
  public static boolean isQuestion(ByteBuffer payload) {
    return !Payload.hasRecords(payload) || (Payload.baseOffset(payload) & ONLY_ASKS) != 0;
  }

  /** See {@link BatchSender#reusesNumbers}. */
  public static boolean reusesNumbers(ByteBuffer payload) {
    return (Payload.baseOffset(payload) & REUSES_NUMBERS) != 0;
  }

  /** See {@link BatchSender#hadAllAnswers}. */
  public static boolean hadAllAnswers(ByteBuffer payload) {
    return (Payload.baseOffset(payload) & HAD_ALL_ANSWERS) != 0;
  }

  /** See {@link BatchSender#spread}. */
  public static int spread(ByteBuffer payload) {
    return (int) ((Payload.baseOffset(payload) & ((1L << SKIPPED_SHIFT) - 1)) >>> SPREAD_SHIFT);
  }

  /** The number of the batch's first message: see {@link BatchSender#skipped}. */
  public static int firstNumber(ByteBuffer payload) {
    return Payload.sequence(payload) - (int) (Payload.baseOffset(payload) >>> SKIPPED_SHIFT);
  }

  /** Notes by which version of the metadata a batch was judged. */
  public static void setJudgedAt(ByteBuffer batch, long version) {
    batch.putInt(batch.position() + Payload.LEADER_EPOCH - Payload.BATCH, (int) version);
  }

  /** For a question that leads to no refusal, and so needs no earlier attempt to be kept out. */
  public static void setJudgedLongBefore(ByteBuffer question, long version) {
    setJudgedAt(question, version - (1 << 30));
  }

  /** The version nearest to {@code near} that was noted. */
  public static long judgedAt(ByteBuffer payload, long near) {
    int ahead = payload.getInt(payload.position() + Payload.LEADER_EPOCH) - (int) near;
    return Math.max(0, near + ahead);
  }
}
