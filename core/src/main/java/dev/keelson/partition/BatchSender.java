package dev.keelson.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * What a leader must know of a batch's sender.
 *
 * @param user against whose share a new producer counts: see {@link #userOf}
 * @param onlyAsks whether the sender only wants to know if the batch is saved
 * @param spread for a batch whose partition the front door chose, among how many it chose.
 *     Otherwise 0. Above 1, the producer's numbers in one partition have gaps.
 * @param skipped how many numbers are missing within the batch. Its header counts back from its
 *     last message's number as if none were.
 * @param fence the fencing token of an MQTT session, or {@link #NO_FENCE}
 * @param reusesNumbers whether the sender may give other messages the numbers of a batch that
 *     failed
 * @param hadAllAnswers whether the sender is known to have had an answer for each of its saved
 *     batches, so that this one is no renumbered retry
 */
public record BatchSender(
    int user,
    boolean onlyAsks,
    int spread,
    int skipped,
    long fence,
    boolean reusesNumbers,
    boolean hadAllAnswers) {
  public static final int MAX_USER = 0xffff;
  public static final long NO_FENCE = 0;

  /** A client of a cluster where nobody signs in. */
  public static final BatchSender NOBODY = new BatchSender(0);

  public static final BatchSender ASKER = NOBODY.asking();

  public BatchSender(int user) {
    this(user, false, 0, 0);
  }

  public BatchSender(int user, boolean onlyAsks, int spread, int skipped) {
    this(user, onlyAsks, spread, skipped, NO_FENCE, false, false);
  }

  public BatchSender under(long newFence) {
    return newFence == fence
        ? this
        : new BatchSender(user, onlyAsks, spread, skipped, newFence, reusesNumbers, hadAllAnswers);
  }

  public BatchSender reusingNumbers() {
    return new BatchSender(user, onlyAsks, spread, skipped, fence, true, hadAllAnswers);
  }

  public BatchSender afterAllAnswers() {
    return new BatchSender(user, onlyAsks, spread, skipped, fence, reusesNumbers, true);
  }

  public BatchSender asking() {
    return new BatchSender(user, true, spread, skipped);
  }

  /** A number from 1 to {@link #MAX_USER}. The few users who have the same one have one share. */
  public static int userOf(String name) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    return 1 + (int) (checksum.getValue() % MAX_USER);
  }
}
