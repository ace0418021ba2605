package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Offsets of one group, saved as one message. Each begins with a bit for each field that is not as
 * the previous offset predicts, and has only those fields, numbers as differences. So an offset in
 * a commit takes about 5 bytes.
 *
 * <p>A run of pending offsets also has their transactions, and can remove offsets.
 */
final class OffsetRun {
  /** The number with which the message begins, where a single change has its own format's. */
  static final int FORMAT = 3;

  private static final int PENDING_FORMAT = 4;
  private static final int FULL_BYTES = 8 << 10;
  private static final int FULL_OFFSETS = 1024;
  private static final int END = -1;

  // The fields, in the order of their bits. Those that differ most often come first.
  private static final int OFFSET = 0;
  private static final int EPOCH = 1;
  private static final int PARTITION = 2;
  private static final int PARTITION_ID = 3;
  private static final int MILLIS = 4;
  private static final int CONNECTION = 5;
  private static final int RETENTION = 6;
  private static final int NAME = 7;
  private static final int METADATA = 8;
  private static final int PRODUCER = 9;
  private static final int SERIAL = 10;
  private static final int IS_REMOVED = 11;
  private static final int FIELDS = 12;

  private static final int NUMBERS = ~(1 << NAME | 1 << METADATA);
  private static final Offset BLANK = new Offset(0, 0, 0, "", 0, 0, 0);

  private final String group;
  private final Kind kind;
  private final Encoder out = new Encoder();
  private long[] predicted = new long[FIELDS];
  private String name = "";
  private int offsets;

  /** {@code replacesAll} if the group's earlier offsets are gone. */
  OffsetRun(String group, Kind kind, boolean replacesAll) {
    this.group = group;
    this.kind = kind;
    out.number(kind == Kind.PENDING ? PENDING_FORMAT : FORMAT).text(group).flag(replacesAll);
  }

  boolean takes(GroupRecordKey key) {
    return key.group().equals(group)
        && key.kind() == kind
        && offsets < FULL_OFFSETS
        && out.written().remaining() < FULL_BYTES;
  }

  void add(GroupRecordKey key, @Nullable Offset change) {
    Offset offset = Objects.requireNonNullElse(change, BLANK);
    boolean isPending = kind == Kind.PENDING;
    long[] numbers = {
      offset.offset(),
      offset.leaderEpoch(),
      key.partition(),
      change == null ? 0 : offset.partitionId() - key.partition(),
      offset.commitMillis(),
      offset.connection(),
      offset.retentionMillis(),
      0, // The name and the metadata are no numbers.
      0,
      isPending ? key.transaction().producerId() : 0,
      isPending ? key.transaction().serial() : 0,
      change == null ? 1 : 0
    };
    int present = bit(NAME, !key.name().equals(name)) | bit(METADATA, !offset.metadata().isEmpty());
    for (int field = 0; field < FIELDS; field++) {
      present |= bit(field, numbers[field] != predicted[field]);
    }
    out.number(present);
    for (int field = 0; field < FIELDS; field++) {
      if (has(present & NUMBERS, field)) {
        out.number(numbers[field] - predicted[field]);
      }
    }
    if (has(present, NAME)) {
      name = key.name();
      out.text(name);
    }
    if (has(present, METADATA)) {
      out.text(offset.metadata());
    }
    predicted = numbers;
    predicted[PARTITION]++;
    offsets++;
  }

  byte[] finish() {
    return out.number(END).end().toArray();
  }

  static void decode(ByteBuffer value, GroupRecordTable into) {
    boolean isPending = new Decoder(value.duplicate()).number() > FORMAT;
    var in = new Decoder(value).format(isPending ? PENDING_FORMAT : FORMAT);
    String group = in.text();
    if (in.flag()) {
      into.removeOffsets(group);
    }
    long[] numbers = new long[FIELDS];
    String name = "";
    for (int present = in.integer(); present != END; present = in.integer()) {
      for (int field = 0; field < FIELDS; field++) {
        numbers[field] += has(present & NUMBERS, field) ? in.number() : 0;
      }
      name = has(present, NAME) ? in.text() : name;
      var key = GroupRecordKey.offset(group, name, (int) numbers[PARTITION]);
      into.apply(
          isPending ? key.pendingIn(new Transaction(numbers[PRODUCER], numbers[SERIAL])) : key,
          numbers[IS_REMOVED] != 0
              ? null
              : new Offset(
                  numbers[PARTITION_ID] + numbers[PARTITION],
                  numbers[OFFSET],
                  (int) numbers[EPOCH],
                  has(present, METADATA) ? in.text() : "",
                  numbers[MILLIS],
                  (int) numbers[CONNECTION],
                  numbers[RETENTION]));
      numbers[PARTITION]++;
    }
    in.end();
  }

  private static int bit(int field, boolean isSet) {
    return isSet ? 1 << field : 0;
  }

  private static boolean has(int present, int field) {
    return (present & (1 << field)) != 0;
  }
}
