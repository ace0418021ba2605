package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;
import dev.keelson.schema.Decoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A command that changes a partition's {@link Gates}. */
public sealed interface GateCommand extends PartitionCommand {

  /** From here on, no batch is stored whose {@link BatchSender#spread} is lower, and not 0. */
  record KeysSpread(int partitions) implements GateCommand {}

  /**
   * From here on, no numbered batch is stored that was admitted by metadata older than {@code
   * version}.
   */
  record AdmitSince(long version) implements GateCommand {}

  /** From here on, no batch is stored with a lower fence of this lane. */
  record RaiseFence(long fence) implements GateCommand {}

  /**
   * From here on only transactions' markers are stored, since the stream was hidden at this version
   * of the metadata. Version 0 lifts that. It needs feature level 7.
   */
  record Seal(long hiddenAt) implements GateCommand {}

  @Override
  default ByteBuffer encode() {
    return switch (this) {
      case KeysSpread(int partitions) -> PartitionCommand.of(12, partitions);
      case AdmitSince(long version) -> PartitionCommand.of(13, version);
      case RaiseFence(long fence) -> PartitionCommand.of(30, fence);
      case Seal(long hiddenAt) -> PartitionCommand.of(40, hiddenAt);
    };
  }

  static @Nullable GateCommand read(int kind, Decoder in) {
    return switch (kind) {
      case 12 -> in.end(new KeysSpread(in.integer()));
      case 13 -> in.end(new AdmitSince(in.number()));
      case 30 -> in.end(new RaiseFence(in.number()));
      case 40 -> in.end(new Seal(in.number()));
      default -> null;
    };
  }
}
