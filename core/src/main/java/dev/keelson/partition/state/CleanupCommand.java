package dev.keelson.partition.state;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A command that says which messages may be deleted. */
public sealed interface CleanupCommand extends PartitionCommand {

  /** Moves the partition's start offset forward. */
  record Trim(long offset) implements CleanupCommand {}

  /** Lets a record go if a later one below {@code offset} has its key. */
  record Compact(long offset) implements CleanupCommand {}

  /** Lets the tombstones below {@code offset} go. */
  record Purge(long offset) implements CleanupCommand {}

  /** Moves the start offset back, over messages that the bucket still has. */
  record Untrim(long offset) implements CleanupCommand {}

  @Override
  default ByteBuffer encode() {
    return switch (this) {
      case Trim(long offset) -> PartitionCommand.of(0, new Encoder().bits(offset));
      case Compact(long offset) -> PartitionCommand.of(2, new Encoder().bits(offset));
      case Purge(long offset) -> PartitionCommand.of(3, new Encoder().bits(offset));
      case Untrim(long offset) -> PartitionCommand.of(21, offset);
    };
  }

  static @Nullable CleanupCommand read(int kind, Decoder in) {
    return switch (kind) {
      case 0 -> new Trim(in.bits());
      case 2 -> new Compact(in.bits());
      case 3 -> new Purge(in.bits());
      case 21 -> in.end(new Untrim(in.number()));
      default -> null;
    };
  }
}
