package dev.keelson.partition.state;

import dev.keelson.archive.ArchivedObject;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A change to a partition's state that adds no messages: the payload of a command entry. Its first
 * byte is its kind. Kinds 0 to 5 go on with eight bytes, and every later kind with one {@link
 * Encoder} record, of any length.
 */
public sealed interface PartitionCommand {
  /** Moves the partition's start offset forward. */
  record Trim(long offset) implements PartitionCommand {}

  /** Lets a record go if a later one below {@code offset} has its key. */
  record Compact(long offset) implements PartitionCommand {}

  /** Lets the tombstones below {@code offset} go. */
  record Purge(long offset) implements PartitionCommand {}

  /** Forgets all producers but the {@code kept} most recent. Level 5 has {@link ForgetIdle}. */
  record ForgetProducers(int kept) implements PartitionCommand {}

  /** Drops idle producers from memory. */
  record ForgetIdle(ForgottenBelow below) implements PartitionCommand {}

  /**
   * Forgets a producer that the leader does not know. The leader may have forgotten it ahead of an
   * entry that a recovery then gave up, or a follower may have kept it.
   */
  record ForgetProducer(long key) implements PartitionCommand {}

  /**
   * The producers that are new from here on are those of {@link BatchSender#user}. From the first
   * such entry on, producers are forgotten only by command, and a batch that does not follow on
   * vouches for no earlier number.
   */
  record ProducersOf(int user) implements PartitionCommand {}

  /** Offers an object to the {@link ArchiveIndex}, and sets its clock. */
  record Uploaded(ArchivedObject object, long clockMillis) implements PartitionCommand {}

  /**
   * Confirms the offer of the object with this nonce. Replicas may now drop what it holds.
   *
   * @param displaced lets a recovery take this back: see {@link ArchiveIndex#displacedBy}
   */
  record Archived(long nonce, List<ArchivedObject> displaced) implements PartitionCommand {}

  /** A restored partition's own folder has all that it inherited below {@code offset}. */
  record Copied(long offset) implements PartitionCommand {}

  /** Moves the start offset back, over messages that the bucket still has. */
  record Untrim(long offset) implements PartitionCommand {}

  /** No {@link Untrim} goes below this offset, so the objects there may go. */
  record Floor(long offset) implements PartitionCommand {}

  /** From here on, no numbered batch is stored whose {@link BatchSender#spread} is lower. */
  record KeysSpread(int partitions) implements PartitionCommand {}

  /**
   * From here on, no numbered batch is stored that was admitted by metadata older than {@code
   * version}.
   */
  record AdmitSince(long version) implements PartitionCommand {}

  /** From here on, no batch is stored with a lower fence of this lane. */
  record RaiseFence(long fence) implements PartitionCommand {}

  /** The batches from here on were stored by leaders that knew this. */
  record Passed(Milestone milestone) implements PartitionCommand {}

  /** Has no effect. With it, release 0.5.0 noted how far it had appended a returned stream. */
  record Appended(long returnedPartitionId, long offset) implements PartitionCommand {}

  /**
   * From here on only transactions' markers are stored, since the stream was hidden at this version
   * of the metadata. Version 0 lifts that. It needs feature level 7.
   */
  record Seal(long hiddenAt) implements PartitionCommand {}

  /**
   * This self-named producer's next number is 0, whatever the log has of it, unless it is in
   * memory. It needs feature level 7.
   */
  record RestartProducer(long key) implements PartitionCommand {}

  default ByteBuffer encode() {
    return switch (this) {
      case RestartProducer(long key) -> encode(45, new Encoder().bits(key).end());
      case Appended(long id, long offset) ->
          encode(28, new Encoder().number(id).number(offset).end());
      case Passed(Milestone milestone) -> encode(35, milestone.write(new Encoder()));
      case RaiseFence(long fence) -> encode(30, new Encoder().number(fence).end());
      case Seal(long hiddenAt) -> encode(40, new Encoder().number(hiddenAt).end());
      case Trim(long offset) -> encode(0, offset);
      case ForgetProducers(int kept) -> encode(1, kept);
      case Compact(long offset) -> encode(2, offset);
      case Purge(long offset) -> encode(3, offset);
      case ProducersOf(int user) -> encode(4, user);
      case ForgetProducer(long key) -> encode(5, key);
      case KeysSpread(int partitions) -> encode(12, new Encoder().number(partitions).end());
      case AdmitSince(long version) -> encode(13, new Encoder().number(version).end());
      case ForgetIdle(ForgottenBelow below) ->
          encode(6, new Encoder().number(below.issued()).number(below.selfNamed()).end());
      case Uploaded(ArchivedObject object, long clockMillis) ->
          encode(8, object.write(new Encoder()).number(clockMillis).end());
      case Untrim(long offset) -> encode(21, new Encoder().number(offset).end());
      case Floor(long offset) -> encode(27, new Encoder().number(offset).end());
      case Copied(long offset) -> encode(20, new Encoder().number(offset).end());
      case Archived(long nonce, var displaced) -> {
        var out = new Encoder().bits(nonce);
        yield encode(9, out.list(displaced, root -> root.write(out)).end());
      }
    };
  }

  private static ByteBuffer encode(int kind, long argument) {
    return encode(kind, new Encoder().bits(argument));
  }

  private static ByteBuffer encode(int kind, Encoder fields) {
    ByteBuffer body = fields.written();
    return ByteBuffer.allocate(1 + body.remaining()).put((byte) kind).put(body).flip();
  }

  /** Leaves the payload's position where it is. */
  static PartitionCommand decode(ByteBuffer payload) {
    Decoder.require(payload.hasRemaining(), "a command is empty");
    int kind = payload.get(payload.position());
    var in = new Decoder(payload.slice(payload.position() + 1, payload.remaining() - 1));
    PartitionCommand command =
        switch (kind) {
          case 0 -> new Trim(in.bits());
          case 1 -> new ForgetProducers(Math.clamp(in.bits(), 0, Integer.MAX_VALUE));
          case 2 -> new Compact(in.bits());
          case 3 -> new Purge(in.bits());
          case 4 -> new ProducersOf(Math.clamp(in.bits(), 0, BatchSender.MAX_USER));
          case 5 -> new ForgetProducer(in.bits());
          case 6 -> in.end(new ForgetIdle(new ForgottenBelow(in.number(), in.number())));
          case 8 -> in.end(new Uploaded(ArchivedObject.read(in), in.number()));
          case 9 -> in.end(new Archived(in.bits(), in.list(() -> ArchivedObject.read(in))));

          case 12 -> in.end(new KeysSpread(in.integer()));
          case 13 -> in.end(new AdmitSince(in.number()));
          case 20 -> in.end(new Copied(in.number()));
          case 27 -> in.end(new Floor(in.number()));
          case 28 -> in.end(new Appended(in.number(), in.number()));
          case 21 -> in.end(new Untrim(in.number()));
          case 30 -> in.end(new RaiseFence(in.number()));
          case 35 -> new Passed(Milestone.read(in));
          case 40 -> in.end(new Seal(in.number()));
          case 45 -> in.end(new RestartProducer(in.bits()));
          default -> throw new TooNewException("partition command " + kind);
        };
    Decoder.require(!in.rest().hasRemaining(), "a command is too long");
    return command;
  }
}
