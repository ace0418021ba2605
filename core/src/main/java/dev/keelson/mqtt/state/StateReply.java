package dev.keelson.mqtt.state;

import dev.keelson.mqtt.position.SharePosition;
import dev.keelson.mqtt.position.Since;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.state.Fence;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer of a partition's leader to a request. */
public sealed interface StateReply {
  /** Writes the kind's number, and then the fields. */
  Encoder write(Encoder out);

  static StateReply read(Decoder in) {
    int kind = in.integer();
    return in.end(
        switch (kind) {
          case 0 -> in.constant(Plain.values());
          case 1 ->
              new Granted(
                  in.flag(),
                  in.bytes(),
                  in.tagged(1, () -> Standing.readFields(in), Standing.NONE));
          case 2 -> new ClaimAgain(in.bits(), in.number());
          case 3 ->
              new Holders(in.list(in::bits), in.tagged(1, () -> in.list(in::bits), List.of()));
          case 4 ->
              new RetainedPage(
                  in.list(() -> StoredMessage.read(in)), in.text(), in.tagged(1, in::integer, 0));
          case 5 -> new Assigned(SharePosition.read(in), in.tagged(1, () -> Since.read(in)));
          case 8 -> Standing.readFields(in);
          default -> throw new TooNewException("MQTT reply " + kind);
        });
  }

  /** The ordinal is sent. */
  enum Plain implements StateReply {
    /** If the request changed anything, that is saved. */
    DONE,
    /** This node does not lead the partition, or cannot serve yet. */
    NOT_HERE,
    /** The connection does not hold the session. */
    LOST,
    NO_ROOM;

    @Override
    public Encoder write(Encoder out) {
      return out.number(0).constant(this);
    }
  }

  /** The connection holds the session, and that is saved. */
  record Granted(boolean isResumed, ByteBuffer contents, Standing standing) implements StateReply {
    @Override
    public Encoder write(Encoder out) {
      return out.number(1)
          .flag(isResumed)
          .bytes(contents)
          .tagged(1, standing, Standing.NONE, each -> each.writeFields(out));
    }
  }

  /** How a session's holder may publish: under a fence, and on no topic that a will is owed to. */
  record Standing(long fence, List<String> owedTopics) implements StateReply {
    public static final Standing NONE = new Standing(Fence.NONE, List.of());

    @Override
    public Encoder write(Encoder out) {
      return writeFields(out.number(8));
    }

    Encoder writeFields(Encoder out) {
      return out.number(fence).list(owedTopics, out::text);
    }

    static Standing readFields(Decoder in) {
      return new Standing(in.number(), in.list(in::text));
    }
  }

  /** The claim is to be repeated after a wait, if its client is still there. */
  record ClaimAgain(long predecessor, long waitNanos) implements StateReply {
    @Override
    public Encoder write(Encoder out) {
      return out.number(2).bits(predecessor).number(waitNanos);
    }
  }

  /**
   * All the connections of a run that hold sessions in the partition.
   *
   * @param displaced those that must give way to another connection. They are not in the first
   *     list.
   */
  record Holders(List<Long> connections, List<Long> displaced) implements StateReply {
    @Override
    public Encoder write(Encoder out) {
      return out.number(3)
          .list(connections, out::bits)
          .ignorable(1, displaced.isEmpty(), true, _ -> out.list(displaced, out::bits));
    }
  }

  /**
   * The search goes on after the topic {@code last}, or has ended if that is empty.
   *
   * @param nextBytes the weight of the next message, if the asker's room did not hold it, or else
   *     0. The search has then not ended.
   */
  record RetainedPage(List<StoredMessage> messages, String last, int nextBytes)
      implements StateReply {
    @Override
    public Encoder write(Encoder out) {
      return out.number(4)
          .list(messages, each -> each.write(out))
          .text(last)
          .ignorable(1, nextBytes, 0, out::number);
    }
  }

  /**
   * The partitions that a member of a shared subscription is to read.
   *
   * @param since when the shared subscription was made. Release 0.6.0 does not tell.
   */
  record Assigned(List<SharePosition> positions, @Nullable Since since) implements StateReply {
    @Override
    public Encoder write(Encoder out) {
      return SharePosition.write(positions, out.number(5))
          .ignorable(1, since, null, each -> each.write(out));
    }
  }
}
