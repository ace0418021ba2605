package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.DELETED_KEY_STAYS_DELETED;
import static dev.keelson.sim.checks.Invariant.GAP_FREE_PREFIX;
import static dev.keelson.sim.checks.Invariant.LATEST_VALUE_SURVIVES;

import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimBatches.Message;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks what is left of one partition after compaction against all that it has committed. */
public final class CompactionChecker {
  private final PartitionHistory partition;
  private final Map<String, TreeSet<Long>> offsetsByKey = new TreeMap<>();
  private final Map<Transaction, List<WrittenEntry>> open = new HashMap<>();
  private final Set<WrittenEntry> aborted = new HashSet<>();
  private boolean mayBeCompacted;
  private long destroyedOffset = -1;

  CompactionChecker(PartitionHistory partition) {
    this.partition = partition;
  }

  /** Some replica has been told to compact. */
  void allow() {
    mayBeCompacted = true;
  }

  public boolean mayBeCompacted() {
    return mayBeCompacted;
  }

  /** A test has destroyed the last copy of this record. */
  public void isOnNoDisk(long offset) {
    destroyedOffset = offset;
  }

  void committed(WrittenEntry entry) {
    if (entry.transaction != null) {
      committedInTransaction(entry.transaction, entry);
      return;
    }
    List<Message> messages = entry.publish == null ? List.of() : entry.publish.messages;
    for (int i = 0; i < messages.size(); i++) {
      committed(entry.firstOffset() + i, messages.get(i));
    }
    entry.copied.forEach(this::committed);
  }

  /** A transaction's values replace others only once a marker has committed them. */
  private void committedInTransaction(Transaction transaction, WrittenEntry entry) {
    if (entry.commits == null) {
      open.computeIfAbsent(transaction, _ -> new ArrayList<>()).add(entry);
    } else if (open.containsKey(transaction)) {
      open.remove(transaction)
          .forEach(entry.commits ? each -> each.copied.forEach(this::committed) : aborted::add);
    }
  }

  private void committed(long offset, Message message) {
    if (message.key() != null) {
      offsetsByKey.computeIfAbsent(message.key(), _ -> new TreeSet<>()).add(offset);
    }
  }

  /**
   * A restore has kept these entries, and aborts each transaction that has no marker among them.
   */
  void restored(List<WrittenEntry> kept) {
    offsetsByKey.clear();
    open.clear();
    aborted.clear();
    kept.forEach(this::committed);
    open.values().forEach(aborted::addAll);
    open.clear();
  }

  void givenUp(WrittenEntry entry) {
    offsetsByKey.values().forEach(offsets -> offsets.tailSet(entry.firstOffset()).clear());
  }

  /** Null for a batch that no simulated client made, such as one that came by HTTP. */
  private @Nullable Message publishedAt(long offset) {
    return publishedIn(partition.holding(offset), offset);
  }

  private static @Nullable Message publishedIn(WrittenEntry entry, long offset) {
    return entry.publish == null
        ? entry.copied.get(offset)
        : entry.publish.messages.get((int) (offset - entry.firstOffset()));
  }

  public boolean isInJump(long offset) {
    return partition.holding(offset).isGap;
  }

  /** Whether compaction may have removed the record. */
  boolean isRemovable(long offset) {
    WrittenEntry entry = partition.holding(offset);
    if (entry.commits != null || aborted.contains(entry)) {
      return mayBeCompacted;
    }
    Map<Long, Message> copied = entry.copied;
    if (!copied.isEmpty() && !copied.containsKey(offset)) {
      return true; // An append has left it out.
    }
    Message message = mayBeCompacted ? publishedAt(offset) : null;
    return message != null
        && message.key() != null
        && (message.isTombstone() || lastOffsetOf(message.key()) > offset);
  }

  private long lastOffsetOf(String key) {
    TreeSet<Long> offsets = offsetsByKey.get(key);
    return offsets == null || offsets.isEmpty() ? -1 : offsets.last();
  }

  /**
   * A consumer has come to {@code offset}, and found no record there.
   *
   * @param askedNanosByKey the keys in its table, and when it asked for the value that each has
   */
  public void checkSkipped(long offset, Map<String, Long> askedNanosByKey, long nowNanos) {
    Message missed = publishedAt(offset);
    String key = missed == null || !missed.isTombstone() ? null : missed.key();
    Long askedNanos = key == null || lastOffsetOf(key) != offset ? null : askedNanosByKey.get(key);
    if (askedNanos != null
        && nowNanos - askedNanos < partition.settings.deleteRetentionNanosSince(askedNanos)) {
      throw Invariant.CONSUMER_SEES_DELETION.broken(
          "a consumer of %s keeps %s: it read a value %d ms ago, and no tombstone at %d"
              .formatted(partition, key, (nowNanos - askedNanos) / 1_000_000, offset));
    }
  }

  /** Checks the batch that a read from {@code fromOffset} gave, and returns the offset after it. */
  long checkBatch(long fromOffset, ByteBuffer batch) {
    long endOffset = RecordBatches.offsetAfter(batch);
    if (endOffset <= fromOffset || endOffset > partition.answers.endOffset()) {
      throw GAP_FREE_PREFIX.broken(
          "a read of %s at %d gets a batch up to %d".formatted(partition, fromOffset, endOffset));
    }
    checkMessages(fromOffset, endOffset, SimBatches.messages(batch));
    return endOffset;
  }

  /**
   * The same for a batch of the rival side whose compacted part ends with {@code base}. The history
   * follows one side at a time, so beyond their fork it cannot tell which messages may be missing.
   */
  long checkBatchOfRival(WrittenEntry base, long fromOffset, ByteBuffer batch) {
    WrittenEntry fork = base;
    while (!partition.lastCommitted().includes(fork)) {
      fork = fork.previous();
    }
    long endOffset = RecordBatches.offsetAfter(batch);
    if (endOffset <= Math.max(fromOffset, fork.endOffset) || endOffset > base.endOffset) {
      return checkBatch(fromOffset, batch);
    }
    var found = new TreeMap<>(SimBatches.messages(batch));
    checkMessages(fromOffset, fork.endOffset, found);
    WrittenEntry holder = base;
    for (var each : found.tailMap(fork.endOffset, true).reversed().entrySet()) {
      while (holder.previous().endOffset > each.getKey()) {
        holder = holder.previous();
      }
      requireSame(each.getValue(), publishedIn(holder, each.getKey()), each.getKey());
    }
    return endOffset;
  }

  private void checkMessages(long fromOffset, long endOffset, Map<Long, Message> found) {
    for (long offset = fromOffset; offset < endOffset; offset++) {
      Message message = found.get(offset);
      if (message == null && partition.holding(offset).isGap) {
        offset = partition.holding(offset).endOffset - 1;
      } else if (message == null && offset != destroyedOffset && !isRemovable(offset)) {
        throw LATEST_VALUE_SURVIVES.broken(
            "%s lacks %s at offset %d".formatted(partition, publishedAt(offset), offset));
      } else if (message != null) {
        requireSame(message, publishedAt(offset), offset);
      }
    }
  }

  private void requireSame(Message found, @Nullable Message published, long offset) {
    if (published != null && !found.equals(published)) {
      throw GAP_FREE_PREFIX.broken(
          "%s has %s at %d, not %s".formatted(partition, found, offset, published));
    }
  }

  /**
   * Reads all the retained data of a store that nothing else is using, and checks that every key
   * ends there as it does in the history. Data that is missing or damaged is not served, so it is
   * not judged.
   */
  void audit(StoredLog log, Scheduler scheduler, Object node) {
    var lastFound = new HashMap<String, Long>();
    long offset = log.startOffset();
    while (offset < log.base().offset()) {
      var reads = new ArrayList<StoredLog.Read>();
      log.readFromOffset(offset, 1 << 20, StoredLog.Priority.URGENT, reads::add);
      scheduler.runUntil(() -> !reads.isEmpty(), Long.MAX_VALUE / 2);
      if (!(reads.getFirst() instanceof StoredLog.Read.Entries(_, List<Entry> entries))) {
        return;
      }
      for (Entry entry : entries) {
        ByteBuffer batch = Payload.batch(entry.payload());
        offset = checkBatch(offset, batch);
        SimBatches.messages(batch).forEach((at, message) -> lastFound.put(message.key(), at));
      }
    }
    for (String key : offsetsByKey.keySet()) {
      Long found = lastFound.get(key);
      long last = lastOffsetOf(key);
      if (found != null && found < last && last < offset && !isTombstoneAt(found)) {
        throw DELETED_KEY_STAYS_DELETED.broken(
            "%s has %s of %s at offset %d, and not the tombstone at %d"
                .formatted(node, key, partition, found, last));
      }
    }
  }

  private boolean isTombstoneAt(long offset) {
    Message message = publishedAt(offset);
    return message != null && message.isTombstone();
  }
}
