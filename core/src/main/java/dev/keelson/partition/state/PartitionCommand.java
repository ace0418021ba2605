package dev.keelson.partition.state;

import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.window.WindowChange;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to a partition's state that adds no messages: the payload of a command entry. Its first
 * byte is its kind. Kinds 0 to 5 go on with eight bytes, and every later kind with one {@link
 * Encoder} record, of any length. Each section of the state has its own family of commands.
 */
public interface PartitionCommand {
  ByteBuffer encode();

  /** Whether a recovery can give up this command after it has been applied. */
  default boolean canBeUndone() {
    return false;
  }

  /** Reads the commands of one family, and returns null for any other kind. */
  interface Reader {
    @Nullable PartitionCommand read(int kind, Decoder in);
  }

  /** The batches from here on were stored by leaders that knew this. */
  record Passed(Milestone milestone) implements PartitionCommand {
    private static @Nullable Passed read(int kind, Decoder in) {
      return kind == 35 ? new Passed(Milestone.read(in)) : null;
    }

    @Override
    public ByteBuffer encode() {
      return of(35, milestone.write(new Encoder()));
    }

    /** It holds for the new history too. */
    @Override
    public boolean canBeUndone() {
      return true;
    }
  }

  /** Changes a group's queue. It needs feature level 7. */
  record Queued(WindowChange change) implements PartitionCommand {
    private static @Nullable Queued read(int kind, Decoder in) {
      return kind == 50 ? new Queued(WindowChange.read(in)) : null;
    }

    @Override
    public ByteBuffer encode() {
      return of(50, change.write(new Encoder()));
    }
  }

  /** Has no effect. With it, release 0.5.0 noted how far it had appended a returned stream. */
  record Appended(long returnedPartitionId, long offset) implements PartitionCommand {
    private static @Nullable Appended read(int kind, Decoder in) {
      return kind == 28 ? in.end(new Appended(in.number(), in.number())) : null;
    }

    @Override
    public ByteBuffer encode() {
      return of(28, new Encoder().number(returnedPartitionId).number(offset).end());
    }

    @Override
    public boolean canBeUndone() {
      return true;
    }
  }

  /** Leaves the payload's position where it is. */
  static PartitionCommand decode(ByteBuffer payload) {
    Decoder.require(payload.hasRemaining(), "a command is empty");
    int kind = payload.get(payload.position());
    var in = new Decoder(payload.slice(payload.position() + 1, payload.remaining() - 1));
    List<Reader> readers =
        List.of(
            Queued::read,
            CleanupCommand::read,
            ProducerCommand::read,
            ArchiveCommand::read,
            GateCommand::read,
            Passed::read,
            Appended::read);
    for (Reader reader : readers) {
      PartitionCommand command = reader.read(kind, in);
      if (command != null) {
        Decoder.require(!in.rest().hasRemaining(), "a command is too long");
        return command;
      }
    }
    throw new TooNewException("partition command " + kind);
  }

  /** The payload of a command whose record has just one number. */
  static ByteBuffer of(int kind, long number) {
    return of(kind, new Encoder().number(number).end());
  }

  static ByteBuffer of(int kind, Encoder fields) {
    ByteBuffer body = fields.written();
    return ByteBuffer.allocate(1 + body.remaining()).put((byte) kind).put(body).flip();
  }
}
