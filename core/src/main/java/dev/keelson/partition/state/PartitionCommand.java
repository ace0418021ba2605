package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;
import java.nio.ByteBuffer;

/** A change to a partition's state that adds no messages: the payload of a command entry. */
public sealed interface PartitionCommand {
  int ENCODED_BYTES = 1 + Long.BYTES;

  /** Moves the partition's start offset forward. */
  record Trim(long offset) implements PartitionCommand {}

  /** Lets a record go if a later one below {@code offset} has its key. */
  record Compact(long offset) implements PartitionCommand {}

  /** Lets the tombstones below {@code offset} go. */
  record Purge(long offset) implements PartitionCommand {}

  /** Forgets all of the partition's producers but the {@code kept} most recent. */
  record ForgetProducers(int kept) implements PartitionCommand {}

  /**
   * Forgets a producer that the leader does not know. The leader may have forgotten it ahead of an
   * entry that a recovery then gave up, or a follower may have kept it.
   */
  record ForgetProducer(long key) implements PartitionCommand {}

  /**
   * The producers that are new from here on are those of {@link BatchSender#user}. From the first
   * such entry on, producers are forgotten only by command, and one may begin at any sequence
   * number.
   */
  record ProducersOf(int user) implements PartitionCommand {}

  default ByteBuffer encode() {
    var out = ByteBuffer.allocate(ENCODED_BYTES);
    return switch (this) {
      case Trim(long offset) -> out.put((byte) 0).putLong(offset).flip();
      case ForgetProducers(int kept) -> out.put((byte) 1).putLong(kept).flip();
      case Compact(long offset) -> out.put((byte) 2).putLong(offset).flip();
      case Purge(long offset) -> out.put((byte) 3).putLong(offset).flip();
      case ProducersOf(int user) -> out.put((byte) 4).putLong(user).flip();
      case ForgetProducer(long key) -> out.put((byte) 5).putLong(key).flip();
    };
  }

  /** Leaves the payload's position where it is. */
  static PartitionCommand decode(ByteBuffer payload) {
    if (payload.remaining() != ENCODED_BYTES) {
      throw new IllegalArgumentException("a command has the wrong length");
    }
    long argument = payload.getLong(payload.position() + 1);
    return switch (payload.get(payload.position())) {
      case 0 -> new Trim(argument);
      case 1 -> new ForgetProducers(Math.clamp(argument, 0, Integer.MAX_VALUE));
      case 2 -> new Compact(argument);
      case 3 -> new Purge(argument);
      case 4 -> new ProducersOf(Math.clamp(argument, 0, BatchSender.MAX_USER));
      case 5 -> new ForgetProducer(argument);
      default -> throw new IllegalArgumentException("a command is of an unknown kind");
    };
  }
}
