package dev.keelson.door;

import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Partitions;
import dev.keelson.quota.Quotas;
import dev.keelson.record.Home;

/**
 * A self-named producer, and the numbers that it has given a request's messages.
 *
 * @param user see {@link BatchSender#user}
 * @param sequence that of the first message; each of the others takes the next
 * @param firstSpread the producer has never published while its stream had fewer partitions than
 *     this
 */
public record Numbering(long key, int user, int sequence, int firstSpread) {
  /** For messages without numbers, whose retry would be stored again. */
  public static final Numbering NONE = new Numbering(Partitions.NO_PRODUCER, 0, 0);

  public static final int MAX_ID_CHARS = 128;

  public Numbering(long key, int user, int sequence) {
    this(key, user, sequence, 1);
  }

  public static Numbering of(String user, String producerId, int sequence) {
    return new Numbering(
        keyOf(user, producerId),
        user.equals(Quotas.ANONYMOUS) ? 0 : BatchSender.userOf(user),
        sequence);
  }

  /** Stored in every replica's table of producers, so it must never change. */
  public static long keyOf(String user, String producerId) {
    // The length keeps ("ab", "c") apart from ("a", "bc").
    return Home.keyNamed("http " + user.length() + " " + user + producerId);
  }

  public boolean isNone() {
    return key == Partitions.NO_PRODUCER;
  }
}
