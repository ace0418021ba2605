package dev.keelson.partition.replica;

import dev.keelson.partition.state.LeaderEpochs;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.AppendRejected;
import dev.keelson.raft.Message.AppendResponse;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.ReadIndex;
import dev.keelson.raft.Message.ReadIndexResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.RequestVote;
import dev.keelson.raft.Message.Resigned;
import dev.keelson.raft.Message.StaleTerm;
import dev.keelson.raft.Message.TimeoutNow;
import dev.keelson.raft.Message.VoteGranted;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Raft messages as bytes. Decoded payloads share the buffer that they came in. */
public final class RaftCodec {
  private static final int ENTRY_HEADER_BYTES = 25;
  private static final List<Entry.Kind> KINDS = List.of(Entry.Kind.values());

  /**
   * A message with its partition, and the low halves of its sender's and its receiver's member ids.
   * The high halves are the nodes at the two ends of the link.
   */
  public record Envelope(long partitionId, int from, int to, Message message) {
    public static Envelope decode(ByteBuffer in) {
      return new Envelope(in.getLong(), in.getInt(), in.getInt(), RaftCodec.decode(in));
    }
  }

  private RaftCodec() {}

  public static int encodedBytes(Message message) {
    return 9
        + switch (message) {
          case AppendEntries m -> 25 + encodedBytes(m.entries());
          case InstallSnapshot m -> 24 + m.membership().encodedBytes() + m.state().remaining();
          case AppendRejected _ -> 24;
          case AppendResponse _, TimeoutNow _, RequestVote _, RequestPreVote _ -> 16;
          case PreVoteResponse _ -> 9;
          case ReadIndex _, ReadIndexResponse _ -> 8;
          case StaleTerm _ -> 1;
          case Resigned _, VoteGranted _ -> 0;
        };
  }

  public static void encode(Message message, ByteBuffer out) {
    out.putLong(message.term());
    switch (message) {
      case AppendEntries m -> {
        type(out, 0).putLong(m.prevIndex()).putLong(m.prevTerm()).putLong(m.commit());
        encode(m.entries(), out.put(flag(m.probe())));
      }
      case AppendResponse m ->
          type(out, m.lacksHistory() ? 13 : 1).putLong(m.durable()).putLong(m.verified());
      case AppendRejected m ->
          type(out, 2).putLong(m.prevIndex()).putLong(m.hintIndex()).putLong(m.hintTerm());
      case InstallSnapshot m -> {
        type(out, m.startsSpare() ? 14 : 3)
            .putLong(m.baseIndex())
            .putLong(m.baseTerm())
            .putLong(m.stateIndex());
        m.membership().encode(out).put(m.state().duplicate());
      }
      case TimeoutNow m -> type(out, 4).putLong(m.lastIndex()).putLong(m.aboveTerm());
      case ReadIndex m -> type(out, 5).putLong(m.round());
      case ReadIndexResponse m -> type(out, 6).putLong(m.round());
      case Resigned _ -> type(out, 7);
      case RequestVote m -> type(out, 8).putLong(m.lastIndex()).putLong(m.lastTerm());
      case VoteGranted _ -> type(out, 9);
      case RequestPreVote m -> type(out, 10).putLong(m.lastIndex()).putLong(m.lastTerm());
      case PreVoteResponse m -> type(out, 11).put(flag(m.granted())).putLong(m.voterTerm());
      case StaleTerm m -> type(out, 12).put(flag(m.hasLeader()));
    }
  }

  private static Message decode(ByteBuffer in) {
    long term = natural(in);
    byte type = in.get();
    return switch (type) {
      case 0 -> {
        long prev = natural(in);
        yield new AppendEntries(
            term, prev, natural(in), natural(in), flag(in), entries(prev + 1, in));
      }
      case 1, 13 -> new AppendResponse(term, natural(in), natural(in), type == 13);
      case 2 -> new AppendRejected(term, natural(in), natural(in), natural(in));
      case 3, 14 -> install(term, in, type == 14);
      case 4 -> new TimeoutNow(term, natural(in), natural(in));
      case 5 -> new ReadIndex(term, natural(in));
      case 6 -> new ReadIndexResponse(term, natural(in));
      case 7 -> new Resigned(term);
      case 8 -> new RequestVote(term, natural(in), natural(in));
      case 9 -> new VoteGranted(term);
      case 10 -> new RequestPreVote(term, natural(in), natural(in));
      case 11 -> new PreVoteResponse(term, flag(in), natural(in));
      case 12 -> new StaleTerm(term, flag(in));
      default -> throw new IllegalArgumentException("unknown Raft message " + type);
    };
  }

  /**
   * The snapshot's state is decoded here as a check, so that a log is never replaced with what
   * cannot be read.
   */
  private static InstallSnapshot install(long term, ByteBuffer in, boolean startsSpare) {
    var install =
        new InstallSnapshot(
            term,
            natural(in),
            natural(in),
            natural(in),
            Membership.decode(in),
            in.slice(),
            startsSpare);
    require(
        install.stateIndex() >= install.baseIndex(), "a snapshot is older than its log's start");
    long baseOffset = natural(in);
    PartitionState.decode(install.stateIndex(), in);
    require(!in.hasRemaining() || natural(in) < baseOffset, "retained data starts after the base");
    return install;
  }

  public static int encodedBytes(List<Entry> entries) {
    int bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      bytes += encodedBytes(entries.get(i));
    }
    return bytes;
  }

  static int encodedBytes(Entry entry) {
    return ENTRY_HEADER_BYTES + entry.payload().remaining();
  }

  public static ByteBuffer encode(List<Entry> entries, ByteBuffer out) {
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      ByteBuffer payload = entry.payload();
      int length = payload.remaining();
      out.putLong(entry.term()).put((byte) entry.kind().ordinal()).putInt(entry.records());
      out.putLong(entry.timeMillis()).putInt(length);
      out.put(out.position(), payload, payload.position(), length)
          .position(out.position() + length);
    }
    return out;
  }

  /** Reads entries up to the buffer's limit. */
  public static List<Entry> entries(long firstIndex, ByteBuffer in) {
    if (!in.hasRemaining()) {
      return List.of();
    }
    Entry first = entry(firstIndex, in);
    if (!in.hasRemaining()) {
      return List.of(first);
    }
    var entries = new ArrayList<Entry>();
    entries.add(first);
    while (in.hasRemaining()) {
      entries.add(entry(firstIndex + entries.size(), in));
    }
    return entries;
  }

  private static Entry entry(long index, ByteBuffer in) {
    var entry =
        new Entry(index, natural(in), KINDS.get(in.get()), in.getInt(), in.getLong(), sized(in));
    requireValid(entry);
    return entry;
  }

  /**
   * An entry that could not be applied must stay out of the log, or every restart would fail on it.
   */
  private static void requireValid(Entry entry) {
    ByteBuffer payload = entry.payload();
    int records =
        switch (entry.kind()) {
          case DATA -> {
            Payload.requireValid(payload);
            yield Payload.records(payload);
          }
          case LEADER -> {
            LeaderEpochs.Epoch.decode(payload.duplicate());
            yield 0;
          }
          case MEMBERSHIP -> {
            Membership.decode(payload.duplicate());
            yield 0;
          }
          case COMMAND -> {
            PartitionCommand.decode(payload);
            yield 0;
          }
        };
    require(entry.records() == records, "an entry miscounts its records");
  }

  /** Reads a term, an index, an offset or a count, none of which can be negative. */
  public static long natural(ByteBuffer in) {
    long value = in.getLong();
    require(value >= 0, "a number is negative");
    return value;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** Reads a length, and that many bytes. */
  public static ByteBuffer sized(ByteBuffer in) {
    int length = in.getInt();
    ByteBuffer bytes = in.slice(in.position(), length);
    in.position(in.position() + length);
    return bytes;
  }

  private static ByteBuffer type(ByteBuffer out, int type) {
    return out.put((byte) type);
  }

  private static byte flag(boolean value) {
    return (byte) (value ? 1 : 0);
  }

  private static boolean flag(ByteBuffer in) {
    return in.get() != 0;
  }
}
