package dev.keelson.group.pending;

import dev.keelson.group.state.GroupRecord;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Pending;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.partition.Transaction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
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
    String name = prefixOf(place) + TransactionRequests.nameOf(transaction);
    var key = new GroupRecordKey(place.group(), GroupRecord.Kind.PENDING, name, place.partition());
    var pending = new Pending(transaction, offset);
    if (transaction.serial()
        <= ended.getOrDefault(new Writer(place.group(), transaction.producerId()), -1L)) {
      return Errors.INVALID_PRODUCER_EPOCH;
    } else if (repeats(table.pending().get(key), offset)) {
      return Errors.NONE;
    } else if (!fits(place, table.growthBytes(key, pending))) {
      return Errors.INVALID_COMMIT_OFFSET_SIZE;
    }
    state.put(key, pending);
    return Errors.NONE;
  }

  private boolean fits(GroupRecordKey place, long growthBytes) {
    return (table.offset(place) != null && table.hasReserve(place.group(), growthBytes))
        || table.hasRoom(place.group(), growthBytes);
  }

  /** A repeat must not make its offset the latest. */
  private static boolean repeats(@Nullable Pending known, Offset offset) {
    return known != null
        && known.offset().partitionId() == offset.partitionId()
        && known.offset().offset() == offset.offset()
        && known.offset().leaderEpoch() == offset.leaderEpoch()
        && known.offset().metadata().equals(offset.metadata());
  }

  public boolean hasAnyFor(GroupRecordKey place) {
    return !at(place).isEmpty();
  }

  public Stream<Offset> allFor(GroupRecordKey place) {
    return at(place).values().stream().map(Pending::offset);
  }

  public Stream<Offset> allOf(String group) {
    return beginningWith(group, "").values().stream().map(Pending::offset);
  }

  /** The offset has been committed or deleted outside any transaction. */
  public void dropAllFor(GroupRecordKey place) {
    drop(at(place), _ -> true);
  }

  public void dropAllOf(String group) {
    drop(beginningWith(group, ""), _ -> true);
  }

  /** Each offset is stored before its pending record goes, so a successor can finish this. */
  public void end(String group, Transaction transaction, boolean commits) {
    var writer = new Writer(group, transaction.producerId());
    ended.putLast(writer, Math.max(transaction.serial(), ended.getOrDefault(writer, -1L)));
    if (ended.size() > REMEMBERED_ENDS) {
      ended.pollFirstEntry();
    }
    var own = new TreeMap<>(beginningWith(group, ""));
    own.values().removeIf(each -> !each.transaction().equals(transaction));
    own.forEach(
        (key, pending) -> {
          if (commits) {
            var place =
                GroupRecordKey.offset(
                    group, key.name().substring(0, key.name().indexOf('/')), key.partition());
            state.put(place, pending.offset());
            drop(at(place), other -> isEarlier(other, pending));
          }
          state.put(key, null);
        });
  }

  private static boolean isEarlier(Pending one, Pending other) {
    return one.transaction().producerId() == other.transaction().producerId()
        ? one.transaction().serial() < other.transaction().serial()
        : one.offset().commitMillis() < other.offset().commitMillis();
  }

  private void drop(SortedMap<GroupRecordKey, Pending> among, Predicate<Pending> goes) {
    if (!among.isEmpty()) {
      among.entrySet().stream()
          .filter(each -> goes.test(each.getValue()))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(key -> state.put(key, null));
    }
  }

  private SortedMap<GroupRecordKey, Pending> at(GroupRecordKey place) {
    return table.pending().isEmpty()
        ? table.pending()
        : beginningWith(place.group(), prefixOf(place));
  }

  private SortedMap<GroupRecordKey, Pending> beginningWith(String group, String prefix) {
    return table
        .pending()
        .subMap(
            new GroupRecordKey(group, GroupRecord.Kind.PENDING, prefix, 0),
            new GroupRecordKey(group, GroupRecord.Kind.PENDING, prefix + Character.MAX_VALUE, 0));
  }

  private static String prefixOf(GroupRecordKey place) {
    return place.name() + '/' + place.partition() + '/';
  }
}
