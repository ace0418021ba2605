package dev.keelson.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * What a leader must know of a batch's sender in case the producer is new to the partition.
 *
 * @param user against whose share the producer counts: see {@link #userOf}
 * @param startsAnywhere whether the batch may be taken as the producer's first, whatever its
 *     sequence number. No lower number is ever called a duplicate then.
 * @param isOld whether the batch is old enough to be the retry of one whose producer has been
 *     forgotten since. It then starts anywhere only in a partition that has forgotten nobody.
 * @param isNameUnused whether no earlier stream had this one's name. The batch then starts anywhere
 *     only in a partition that has forgotten somebody, or has been recovered. In any other the
 *     producer's first batch has yet to be saved.
 */
public record BatchSender(int user, boolean startsAnywhere, boolean isOld, boolean isNameUnused) {
  public static final int MAX_USER = 0xffff;

  /** A client of a cluster where nobody signs in. */
  public static final BatchSender NOBODY = new BatchSender(0, false);

  public BatchSender(int user, boolean startsAnywhere) {
    this(user, startsAnywhere, false, false);
  }

  /** A number from 1 to {@link #MAX_USER}. The few users who have the same one have one share. */
  public static int userOf(String name) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    return 1 + (int) (checksum.getValue() % MAX_USER);
  }
}
