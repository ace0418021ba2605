package dev.keelson.partition.state;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command that changes a partition's {@link ArchiveIndex}. */
public sealed interface ArchiveCommand extends PartitionCommand {

  /** Offers an object to the index, and sets its clock. */
  record Uploaded(ArchivedObject object, long clockMillis) implements ArchiveCommand {}

  /**
   * Confirms the offer of the object with this nonce. Replicas may now drop what it holds.
   *
   * @param displaced lets a recovery take this back: see {@link ArchiveIndex#displacedBy}
   */
  record Archived(long nonce, List<ArchivedObject> displaced) implements ArchiveCommand {}

  /** A restored partition's own folder has all that it inherited below {@code offset}. */
  record Copied(long offset) implements ArchiveCommand {}

  /** No {@link CleanupCommand.Untrim} goes below this offset, so the objects there may go. */
  record Floor(long offset) implements ArchiveCommand {}

  /**
   * Copies are there in any history, the new history will never confirm an offer, and a
   * confirmation names what it displaced. But the objects below a floor may have been deleted.
   */
  @Override
  default boolean canBeUndone() {
    return !(this instanceof Floor);
  }

  @Override
  default ByteBuffer encode() {
    return switch (this) {
      case Uploaded(ArchivedObject object, long clockMillis) ->
          PartitionCommand.of(8, object.write(new Encoder()).number(clockMillis).end());
      case Archived(long nonce, var displaced) -> {
        var out = new Encoder().bits(nonce);
        yield PartitionCommand.of(9, out.list(displaced, root -> root.write(out)).end());
      }
      case Copied(long offset) -> PartitionCommand.of(20, offset);
      case Floor(long offset) -> PartitionCommand.of(27, offset);
    };
  }

  static @Nullable ArchiveCommand read(int kind, Decoder in) {
    return switch (kind) {
      case 8 -> in.end(new Uploaded(ArchivedObject.read(in), in.number()));
      case 9 -> in.end(new Archived(in.bits(), in.list(() -> ArchivedObject.read(in))));
      case 20 -> in.end(new Copied(in.number()));
      case 27 -> in.end(new Floor(in.number()));
      default -> null;
    };
  }
}
