package dev.keelson.group.state;

import static dev.keelson.group.state.GroupLimits.OFFSET_RETENTION_MILLIS;

import dev.keelson.group.packed.PartitionSet;
import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Protocol;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How a change is stored as a message's value: a format number, a key, and the record unless it is
 * gone. A coordinator writes records again when it compacts, so no field here may be ignorable.
 */
final class GroupRecordFormat {
  private static final int FORMAT = 2;
  private static final Kind[] KINDS = Kind.values();
  private static final GroupType[] TYPES = GroupType.values();
  private static final Phase[] PHASES = Phase.values();

  private GroupRecordFormat() {}

  static byte[] encode(GroupRecordKey key, @Nullable GroupRecord record, String owner) {
    var out = new Encoder().number(FORMAT);
    out.text(key.group()).constant(key.kind()).text(storedName(key)).number(key.partition());
    out.flag(record != null);
    switch (record) {
      case null -> {}
      case Summary summary -> write(out, summary, owner);
      case Membership membership -> write(out, membership);
      case Offset offset ->
          write(key.kind() == Kind.PENDING ? key.transaction().write(out) : out, offset);
    }
    return out.end().toArray();
  }

  /** A pending offset is named TOPIC/PARTITION/TRANSACTION. */
  private static String storedName(GroupRecordKey key) {
    return key.kind() == Kind.PENDING
        ? key.name() + '/' + key.partition() + '/' + key.transaction().name()
        : key.name();
  }

  private static GroupRecordKey readKey(Decoder in) {
    var key = new GroupRecordKey(in.text(), in.constant(KINDS), in.text(), in.integer());
    String name = key.name();
    return key.kind() == Kind.PENDING
        ? GroupRecordKey.offset(key.group(), name.substring(0, name.indexOf('/')), key.partition())
            .pendingIn(Transaction.named(name.substring(name.lastIndexOf('/') + 1)))
        : key;
  }

  static void decode(ByteBuffer value, GroupRecordTable into) {
    if (new Decoder(value.duplicate()).number() >= OffsetRun.FORMAT) {
      OffsetRun.decode(value, into);
      return;
    }
    var in = new Decoder(value).format(FORMAT);
    GroupRecordKey key = readKey(in);
    GroupRecord record = in.flag() ? read(in, key.kind()) : null;
    String owner = record instanceof Summary ? in.tagged(1, in::text, "") : "";
    in.end();
    into.apply(key, record);
    into.adopt(key.group(), owner);
  }

  private static GroupRecord read(Decoder in, Kind kind) {
    return switch (kind) {
      case SUMMARY -> readSummary(in);
      case MEMBERSHIP -> readMembership(in);
      case OFFSET -> readOffset(in);
      case PENDING -> {
        Transaction _ = Transaction.read(in); // The key has it too.
        yield readOffset(in);
      }
    };
  }

  private static void write(Encoder out, Summary summary, String owner) {
    out.constant(summary.type()).constant(summary.phase()).number(summary.generation());
    out.text(summary.protocolType()).text(summary.protocol()).text(summary.leaderSlot());
    out.number(summary.sinceMillis()).tagged(1, owner, "", out::text);
  }

  private static Summary readSummary(Decoder in) {
    return new Summary(
        in.constant(TYPES),
        in.constant(PHASES),
        in.integer(),
        in.text(),
        in.text(),
        in.text(),
        in.number());
  }

  private static void write(Encoder out, Membership member) {
    out.text(member.memberId()).flag(member.instance() != null);
    if (member.instance() != null) {
      out.text(member.instance());
    }
    out.text(member.caller().clientId()).text(member.caller().host()).text(member.caller().user());
    out.number(member.sessionMillis()).number(member.rebalanceMillis());
    out.list(
        member.protocols(), offered -> out.text(offered.name()).bytes(offered.metadata()).end());
    out.bytes(member.assignment());
    out.tagged(1, member.consumer(), null, consumer -> write(out, consumer));
  }

  private static Membership readMembership(Decoder in) {
    return new Membership(
        in.text(),
        in.flag() ? in.text() : null,
        new Caller(in.text(), in.text(), in.text()),
        in.integer(),
        in.integer(),
        in.list(() -> in.end(new Protocol(in.text(), in.bytes()))),
        in.bytes(),
        in.tagged(1, () -> readConsumer(in)));
  }

  private static void write(Encoder out, ConsumerState consumer) {
    Subscription wanted = consumer.subscription();
    out.list(wanted.topics(), out::text);
    out.text(wanted.regex()).text(wanted.assignor()).text(wanted.rack());
    out.number(consumer.epoch()).number(consumer.knownEpoch()).flag(consumer.away());
    consumer.assigned().write(out);
    consumer.revoking().write(out);
    out.end();
  }

  private static ConsumerState readConsumer(Decoder in) {
    // An earlier release saved whatever a classic member had sent.
    var wanted =
        new Subscription(in.list(in::text), in.text(), in.text(), in.text()).withinLimits();
    return in.end(
        new ConsumerState(
            wanted,
            in.integer(),
            in.integer(),
            in.flag(),
            PartitionSet.read(in),
            PartitionSet.read(in)));
  }

  private static void write(Encoder out, Offset offset) {
    out.number(offset.partitionId()).number(offset.offset()).number(offset.leaderEpoch());
    out.text(offset.metadata()).number(offset.commitMillis()).number(offset.connection());
    out.tagged(1, offset.retentionMillis(), OFFSET_RETENTION_MILLIS, out::number);
  }

  private static Offset readOffset(Decoder in) {
    return new Offset(
        in.number(),
        in.number(),
        in.integer(),
        in.text(),
        in.number(),
        in.integer(),
        in.tagged(1, in::number, OFFSET_RETENTION_MILLIS));
  }
}
