package dev.keelson.group.state;

import dev.keelson.group.packed.PackedRows;
import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.partition.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Up to {@link #MAX_ROWS} of one group's offsets, in the order of their keys. */
final class OffsetPage {
  static final int MAX_ROWS = 256;

  /** A page with one offset, and its place among the pages. */
  static final int EMPTY_BYTES = 320;

  /**
   * An offset is charged at least this much. Offsets that are all alike take one byte each, and
   * some twenty when they have moved apart, which they may do even when the room is full.
   */
  static final int LEAST_ROW_BYTES = 10;

  private static final int OBJECT_BYTES = 192;
  private static final int REFERENCE_BYTES = 4;

  // The columns. The first is an index into the names.
  private static final int NAME = 0;
  private static final int PARTITION = 1;
  private static final int ID_LESS_PARTITION = 2;
  private static final int OFFSET = 3;
  private static final int EPOCH = 4;
  private static final int MILLIS = 5;
  private static final int CONNECTION = 6;
  private static final int RETENTION = 7;

  // Only pending offsets have these.
  private static final int PRODUCER = 8;
  private static final int SERIAL = 9;

  private final Kind kind;
  private final PackedRows rows;

  /** Interned, so a topic's name is in memory once, however many groups read the topic. */
  private String[] names = {};

  /** For each row. Null until an offset has any, as few do. */
  private @Nullable List<String> metadata;

  /** The row that was last found. Most requests go through their offsets in order. */
  private int recent;

  OffsetPage(Kind kind) {
    this.kind = kind;
    rows = new PackedRows((kind == Kind.PENDING ? SERIAL : RETENTION) + 1);
  }

  int size() {
    return rows.size();
  }

  /** Leaves out the text of the metadata. */
  int weightBytes() {
    int references = names.length + (metadata == null ? 0 : 2 * size());
    return Math.max(
        EMPTY_BYTES + LEAST_ROW_BYTES * size(),
        OBJECT_BYTES + rows.heapBytes() + REFERENCE_BYTES * references);
  }

  String name(int row) {
    return names[(int) rows.get(row, NAME)];
  }

  int partition(int row) {
    return (int) rows.get(row, PARTITION);
  }

  long partitionId(int row) {
    return rows.get(row, ID_LESS_PARTITION) + partition(row);
  }

  GroupRecordKey key(String group, int row) {
    return new GroupRecordKey(group, kind, name(row), partition(row), transaction(row));
  }

  private Transaction transaction(int row) {
    return kind == Kind.PENDING
        ? new Transaction(rows.get(row, PRODUCER), rows.get(row, SERIAL))
        : GroupRecordKey.NO_TRANSACTION;
  }

  Offset offset(int row) {
    return new Offset(
        partitionId(row),
        rows.get(row, OFFSET),
        (int) rows.get(row, EPOCH),
        metadata == null ? "" : metadata.get(row),
        rows.get(row, MILLIS),
        (int) rows.get(row, CONNECTION),
        rows.get(row, RETENTION));
  }

  /** The key's row, or as in {@link Arrays#binarySearch}, -1 less the row that it would have. */
  int find(GroupRecordKey key) {
    int from = 0;
    int to = size();
    for (int guesses = 0; from < to; guesses++) {
      int row = guesses < 2 ? Math.clamp(recent + (long) guesses, from, to - 1) : (from + to) >>> 1;
      int order = compare(row, key);
      if (order == 0) {
        recent = row;
        return row;
      } else if (order < 0) {
        from = row + 1;
      } else {
        to = row;
      }
    }
    recent = from;
    return -1 - from;
  }

  private int compare(int row, GroupRecordKey key) {
    int order = kind.compareTo(key.kind());
    order = order != 0 ? order : name(row).compareTo(key.name());
    order = order != 0 ? order : Integer.compare(partition(row), key.partition());
    return order != 0 ? order : transaction(row).compareTo(key.transaction());
  }

  void set(int row, GroupRecordKey key, Offset offset) {
    rows.set(row, cells(rows.get(row, NAME), key, offset));
    setMetadata(row, offset.metadata());
  }

  void insert(int row, GroupRecordKey key, Offset offset) {
    rows.insert(row, cells(indexOf(key.name(), row), key, offset));
    if (metadata != null) {
      metadata.add(row, "");
    }
    setMetadata(row, offset.metadata());
  }

  void remove(int row) {
    rows.remove(row);
    if (metadata != null) {
      metadata.remove(row);
    }
  }

  /** Whether most of its names are of rows that are gone. A {@link #copy} has none of those. */
  boolean hasStaleNames() {
    return names.length > 2 * size();
  }

  OffsetPage copy(int fromRow, int toRow) {
    var copy = new OffsetPage(kind);
    for (int row = fromRow; row < toRow; row++) {
      copy.insert(row - fromRow, key("", row), offset(row));
    }
    return copy;
  }

  /** The rows are sorted, so if any has the name, then a neighbour of the new row has. */
  private long indexOf(String name, int newRow) {
    for (int row = Math.max(0, newRow - 1); row <= newRow && row < size(); row++) {
      if (name(row).equals(name)) {
        return rows.get(row, NAME);
      }
    }
    names = Arrays.copyOf(names, names.length + 1);
    names[names.length - 1] = name.intern();
    return names.length - 1L;
  }

  private void setMetadata(int row, String text) {
    if (metadata == null && !text.isEmpty()) {
      metadata = new ArrayList<>(Collections.nCopies(size(), ""));
    }
    if (metadata != null) {
      metadata.set(row, text.isEmpty() ? "" : text);
    }
  }

  private static long[] cells(long name, GroupRecordKey key, Offset offset) {
    return new long[] {
      name,
      key.partition(),
      offset.partitionId() - key.partition(),
      offset.offset(),
      offset.leaderEpoch(),
      offset.commitMillis(),
      offset.connection(),
      offset.retentionMillis(),
      key.transaction().producerId(),
      key.transaction().serial()
    };
  }
}
