package dev.keelson.mqtt.state;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.position.ShareProgress;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node asks of a partition's leader. Each may arrive twice, or late, and then does no harm.
 * A {@code run} is a random number for one process of a node, and a {@code connection} for one of
 * its connections. Neither is 0.
 */
sealed interface StateRequest {
  /** After so long with no reply, the node asks again. */
  long TIMEOUT_NANOS = Nanos.seconds(2);

  /** Writes the kind's number, and then the fields. */
  Encoder write(Encoder out);

  static StateRequest read(Decoder in) {
    int kind = in.integer();
    return in.end(
        switch (kind) {
          case 0 ->
              new Claim(
                  SessionName.read(in),
                  in.bits(),
                  in.bits(),
                  in.bits(),
                  SessionTerms.read(in),
                  in.tagged(1, in::number, 0L));
          case 1 -> new Save(SessionName.read(in), in.bits(), in.number(), in.bytes());
          case 2 ->
              new Leave(
                  SessionName.read(in),
                  in.bits(),
                  SessionTerms.read(in),
                  in.tagged(1, in::bytes),
                  in.tagged(2, in::flag, false));
          case 3 -> new Renew(in.bits(), in.bits(), in.list(in::bits));
          case 4 -> {
            Announce announce = Announce.readFields(in);
            yield in.tagged(1, in::flag, false) ? new AnnounceWill(announce) : announce;
          }
          case 5 -> new Retain(in.bits(), in.tagged(1, () -> StoredMessage.read(in)));
          case 6 ->
              new FindRetained(in.text(), in.text(), in.tagged(1, in::number, Long.MAX_VALUE));
          case 7 ->
              new Report(
                  SessionName.read(in),
                  in.bits(),
                  in.flag(),
                  in.number(),
                  in.number(),
                  ShareProgress.readFields(in));
          case 10 -> new Check(SessionName.read(in), in.bits(), in.number());
          case 11 ->
              new TakeBack(in.text(), StoredMessage.read(in), ForgottenTopics.Moment.read(in));
          default -> throw new TooNewException("MQTT request " + kind);
        });
  }

  /**
   * Asks to hold a session.
   *
   * @param predecessor the session's last connection, as the node had heard when it last saw that
   *     its client was waiting. So a claim that was given up cannot displace a later one.
   */
  record Claim(
      SessionName name,
      long run,
      long connection,
      long predecessor,
      SessionTerms terms,
      long ageNanos)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return terms
          .write(name.write(out.number(0)).bits(run).bits(connection).bits(predecessor))
          .ignorable(1, ageNanos, 0L, out::number);
    }
  }

  /** Replaces the contents of a session that the connection holds, unless they are newer. */
  record Save(SessionName name, long connection, long revision, ByteBuffer contents)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return name.write(out.number(1)).bits(connection).number(revision).bytes(contents);
    }
  }

  /**
   * The connection has ended. It {@code isInDoubt} if a message of its may yet be stored. Null
   * {@code contents} leave those that are saved.
   */
  record Leave(
      SessionName name,
      long connection,
      SessionTerms terms,
      @Nullable ByteBuffer contents,
      boolean isInDoubt)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return terms
          .write(name.write(out.number(2)).bits(connection))
          .tagged(1, contents, null, out::bytes)
          .ignorable(2, isInDoubt, false, out::flag);
    }
  }

  /** Asks for the holder's {@link StateReply.Standing}. */
  record Check(SessionName name, long connection, long refusedFence) implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return name.write(out.number(10)).bits(connection).number(refusedFence);
    }
  }

  /** An announcement that needs no room, since the will has had its own since it was accepted. */
  record AnnounceWill(Announce announce) implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return announce.write(out).ignorable(1, true, false, out::flag);
    }
  }

  /**
   * Says that the run is alive, and waits to hear of connections that have lost their sessions.
   *
   * @param sum of the connections that the run believes to hold sessions
   * @param unknown those that the last reply listed, and that the run does not have
   */
  record Renew(long run, long sum, List<Long> unknown) implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return out.number(3).bits(run).bits(sum).list(unknown, out::bits);
    }
  }

  /** A message that is to be retained is on its way to its stream. */
  record Announce(
      long id,
      String user,
      String topic,
      Destination place,
      long partitionId,
      int payloadBytes,
      int weightBytes)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return writeFields(out.number(4));
    }

    Encoder writeFields(Encoder out) {
      return place
          .write(out.bits(id).text(user).text(topic))
          .number(partitionId)
          .number(payloadBytes)
          .number(weightBytes);
    }

    static Announce readFields(Decoder in) {
      return new Announce(
          in.bits(),
          in.text(),
          in.text(),
          Destination.read(in),
          in.number(),
          in.integer(),
          in.integer());
    }
  }

  /** Ends an announcement: with its message as it was stored, or with null if it was not. */
  record Retain(long id, @Nullable StoredMessage stored) implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return out.number(5).bits(id).tagged(1, stored, null, each -> each.write(out));
    }
  }

  /** Offers a retained message, or a removal, that a recovery gave up. It takes feature level 8. */
  record TakeBack(String user, StoredMessage stored, ForgottenTopics.Moment retainedAt)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return retainedAt.write(stored.write(out.number(11).text(user)));
    }
  }

  /** Asks for the retained messages that match, and whose topics come {@code after} this one. */
  record FindRetained(String filter, String after, long roomBytes) implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return out.number(6)
          .text(filter)
          .text(after)
          .ignorable(1, roomBytes, Long.MAX_VALUE, out::number);
    }
  }

  /**
   * A member of a shared subscription names all its partitions, in order, and asks which to read.
   */
  record Report(
      SessionName name,
      long member,
      boolean isConnected,
      long expirySeconds,
      long nextPartitionId,
      ShareProgress progress)
      implements StateRequest {
    @Override
    public Encoder write(Encoder out) {
      return progress.writeFields(
          name.write(out.number(7))
              .bits(member)
              .flag(isConnected)
              .number(expirySeconds)
              .number(nextPartitionId));
    }
  }
}
