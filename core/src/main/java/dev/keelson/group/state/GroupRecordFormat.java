package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Protocol;
import dev.keelson.group.state.GroupRecord.Summary;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * How a change is stored as a record's value: a version, a key, and the record unless it is gone.
 */
final class GroupRecordFormat {
  private static final byte VERSION = 1;

  private GroupRecordFormat() {}

  static byte[] encode(GroupRecordKey key, @Nullable GroupRecord record) {
    var bytes = new ByteArrayOutputStream(96);
    try (var out = new DataOutputStream(bytes)) {
      out.writeByte(VERSION);
      out.writeUTF(key.group());
      out.writeByte(key.kind().ordinal());
      out.writeUTF(key.name());
      out.writeInt(key.partition());
      out.writeBoolean(record != null);
      switch (record) {
        case null -> {}
        case Summary summary -> write(out, summary);
        case Membership membership -> write(out, membership);
        case Offset offset -> write(out, offset);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  static void decode(ByteBuffer value, BiConsumer<GroupRecordKey, @Nullable GroupRecord> change) {
    try (var in = new DataInputStream(new ByteArrayInputStream(Utils.toArray(value)))) {
      byte version = in.readByte();
      if (version != VERSION) {
        throw new IllegalStateException(
            "A consumer group was saved in format " + version + ". Upgrade this node to read it.");
      }
      var key =
          new GroupRecordKey(
              in.readUTF(), Kind.values()[in.readByte()], in.readUTF(), in.readInt());
      change.accept(key, in.readBoolean() ? read(in, key.kind()) : null);
    } catch (IOException truncated) {
      throw new UncheckedIOException(truncated);
    }
  }

  private static GroupRecord read(DataInputStream in, Kind kind) throws IOException {
    return switch (kind) {
      case SUMMARY -> readSummary(in);
      case MEMBERSHIP -> readMembership(in);
      case OFFSET -> readOffset(in);
    };
  }

  private static void write(DataOutputStream out, Summary summary) throws IOException {
    out.writeByte(summary.phase().ordinal());
    out.writeInt(summary.generation());
    out.writeUTF(summary.protocolType());
    out.writeUTF(summary.protocol());
    out.writeUTF(summary.leaderSlot());
    out.writeLong(summary.sinceMillis());
  }

  private static Summary readSummary(DataInputStream in) throws IOException {
    Phase phase = Phase.values()[in.readByte()];
    return new Summary(
        phase, in.readInt(), in.readUTF(), in.readUTF(), in.readUTF(), in.readLong());
  }

  private static void write(DataOutputStream out, Membership member) throws IOException {
    out.writeUTF(member.memberId());
    out.writeBoolean(member.instance() != null);
    if (member.instance() != null) {
      out.writeUTF(member.instance());
    }
    out.writeUTF(member.caller().clientId());
    out.writeUTF(member.caller().host());
    out.writeInt(member.sessionMillis());
    out.writeInt(member.rebalanceMillis());
    out.writeInt(member.protocols().size());
    for (Protocol protocol : member.protocols()) {
      out.writeUTF(protocol.name());
      write(out, protocol.metadata());
    }
    write(out, member.assignment());
  }

  private static Membership readMembership(DataInputStream in) throws IOException {
    String memberId = in.readUTF();
    String instance = in.readBoolean() ? in.readUTF() : null;
    var caller = new Caller(in.readUTF(), in.readUTF());
    int sessionMillis = in.readInt();
    int rebalanceMillis = in.readInt();
    List<Protocol> protocols = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      protocols.add(new Protocol(in.readUTF(), readBytes(in)));
    }
    return new Membership(
        memberId, instance, caller, sessionMillis, rebalanceMillis, protocols, readBytes(in));
  }

  private static void write(DataOutputStream out, Offset offset) throws IOException {
    out.writeLong(offset.partitionId());
    out.writeLong(offset.offset());
    out.writeInt(offset.leaderEpoch());
    out.writeUTF(offset.metadata());
    out.writeLong(offset.commitMillis());
    out.writeInt(offset.via());
  }

  private static Offset readOffset(DataInputStream in) throws IOException {
    return new Offset(
        in.readLong(), in.readLong(), in.readInt(), in.readUTF(), in.readLong(), in.readInt());
  }

  private static void write(DataOutputStream out, ByteBuffer bytes) throws IOException {
    out.writeInt(bytes.remaining());
    out.write(Utils.toArray(bytes));
  }

  private static ByteBuffer readBytes(DataInputStream in) throws IOException {
    return ByteBuffer.wrap(in.readNBytes(in.readInt()));
  }
}
