package dev.keelson.group.pending;

import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.partition.Transaction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the offsets of open transactions until their markers come. Of two commits of one offset,
 * the one that was made later counts. One producer's transactions are ordered by their serials,
 * since a repeat of an earlier one's request can arrive last.
 */
public final class PendingOffsets {
  private static final int REMEMBERED_ENDS = 1_024;

  private record Writer(String group, long producerId) {}

  private final GroupStateLog state;
  private final GroupRecordTable table;

  /** The serial of each producer's last marker, the latest last. */
  private final SequencedMap<Writer, Long> ended = new LinkedHashMap<>();

  public PendingOffsets(GroupStateLog state) {
    this.state = state;
    table = state.table();
  }

  /**
   * A request that comes behind its marker is refused, since a repeated marker could take the
   * offset back to it.
   */
  public Errors add(Transaction transaction, GroupRecordKey place, Offset offset) {
    GroupRecordKey key = place.pendingIn(transaction);
    if (transaction.serial()
        <= ended.getOrDefault(new Writer(place.group(), transaction.producerId()), -1L)) {
      return Errors.INVALID_PRODUCER_EPOCH;
    } else if (repeats(table.offset(key), offset)) {
      return Errors.NONE;
    } else if (!fits(place, table.growthBytes(key, offset))) {
      return Errors.INVALID_COMMIT_OFFSET_SIZE;
    }
    state.put(key, offset);
    return Errors.NONE;
  }

  private boolean fits(GroupRecordKey place, long growthBytes) {
    return (table.offset(place) != null && table.hasReserve(place.group(), growthBytes))
        || table.hasRoom(place.group(), growthBytes);
  }

  /** A repeat must not make its offset the latest. */
  private static boolean repeats(@Nullable Offset known, Offset offset) {
    return known != null
        && known.partitionId() == offset.partitionId()
        && known.offset() == offset.offset()
        && known.leaderEpoch() == offset.leaderEpoch()
        && known.metadata().equals(offset.metadata());
  }

  public boolean hasAnyFor(GroupRecordKey place) {
    return table.hasPending() && at(place).findAny().isPresent();
  }

  public Stream<Offset> allFor(GroupRecordKey place) {
    return at(place).map(Map.Entry::getValue);
  }

  public Stream<Offset> allOf(String group) {
    return of(group).map(Map.Entry::getValue);
  }

  /** The offset has been committed or deleted outside any transaction. */
  public void dropAllFor(GroupRecordKey place) {
    if (table.hasPending()) {
      at(place).forEach(this::drop);
    }
  }

  public void dropAllOf(String group) {
    of(group).forEach(this::drop);
  }

  /** Each offset is stored before its pending record goes, so a successor can finish this. */
  public void end(String group, Transaction transaction, boolean commits) {
    var writer = new Writer(group, transaction.producerId());
    ended.putLast(writer, Math.max(transaction.serial(), ended.getOrDefault(writer, -1L)));
    if (ended.size() > REMEMBERED_ENDS) {
      ended.pollFirstEntry();
    }
    if (commits) {
      of(group, transaction).forEach(own -> state.put(own.getKey().committed(), own.getValue()));
    }
    // In a pass of their own, the removals are saved as one run.
    of(group, transaction)
        .forEach(
            own -> {
              if (commits) {
                at(own.getKey().committed())
                    .filter(each -> isEarlier(each, own))
                    .forEach(this::drop);
              }
              drop(own);
            });
  }

  private static boolean isEarlier(
      Map.Entry<GroupRecordKey, Offset> one, Map.Entry<GroupRecordKey, Offset> other) {
    Transaction first = one.getKey().transaction();
    Transaction second = other.getKey().transaction();
    return first.producerId() == second.producerId()
        ? first.serial() < second.serial()
        : one.getValue().commitMillis() < other.getValue().commitMillis();
  }

  private void drop(Map.Entry<GroupRecordKey, Offset> pending) {
    state.put(pending.getKey(), null);
  }

  private Stream<Map.Entry<GroupRecordKey, Offset>> at(GroupRecordKey place) {
    return table.pendingFrom(place).takeWhile(each -> each.getKey().committed().equals(place));
  }

  private Stream<Map.Entry<GroupRecordKey, Offset>> of(String group) {
    return table.pendingFrom(GroupRecordKey.beforeOffsets(group));
  }

  private Stream<Map.Entry<GroupRecordKey, Offset>> of(String group, Transaction transaction) {
    return of(group).filter(each -> each.getKey().transaction().equals(transaction));
  }
}
