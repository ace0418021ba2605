package dev.keelson.keys;

import dev.keelson.loop.MemoryAccount;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyBlock}s that searches have left behind. It is a cache: where a block is missing, a
 * search reads the log. When it is full, the partition that was searched longest ago loses its
 * oldest blocks.
 */
final class KeyIndex {
  /** Offsets mean the same messages only within one stream, and one history of its partition. */
  record Log(UUID stream, long partitionId, long historyId) {}

  private static final NavigableMap<Long, KeyBlock> EMPTY = new TreeMap<>();

  private final MemoryAccount account;
  private final MemoryAccount.Share share;

  /** Each log's blocks, which never overlap, by their first offsets. */
  private final LinkedHashMap<Log, NavigableMap<Long, KeyBlock>> logs =
      new LinkedHashMap<>(16, 0.75f, true);

  KeyIndex(MemoryAccount account, long capacityBytes) {
    this.account = account;
    share = account.share(capacityBytes);
  }

  long usedBytes() {
    return share.usedBytes();
  }

  /** What is known of the key at an offset, or null if no block has that. */
  KeyBlock.@Nullable Span spanAt(Log log, long offset, KeyQuestion question, int hash) {
    KeyBlock block = before(log, offset + 1);
    return block != null && offset < block.toOffset() ? block.spanAt(offset, question, hash) : null;
  }

  /** Where the last block that begins before the offset ends. */
  long previousEnd(Log log, long offset) {
    KeyBlock block = before(log, offset);
    return block == null ? 0 : block.toOffset();
  }

  private @Nullable KeyBlock before(Log log, long offset) {
    Map.Entry<Long, KeyBlock> entry = logs.getOrDefault(log, EMPTY).lowerEntry(offset);
    return entry == null ? null : entry.getValue();
  }

  /** Where the first block after the offset begins. */
  long nextStart(Log log, long offset) {
    Long next = logs.getOrDefault(log, EMPTY).higherKey(offset);
    return next == null ? Long.MAX_VALUE : next;
  }

  /** Does nothing if another search has covered some of its offsets meanwhile. */
  void add(Log log, KeyBlock block) {
    KeyBlock last = before(log, block.toOffset());
    if (last == null || last.toOffset() <= block.fromOffset) {
      logs.computeIfAbsent(log, _ -> new TreeMap<>()).put(block.fromOffset, block);
      share.charge(block.heapBytes());
      shrink();
    }
  }

  /** Drops the blocks of messages that have expired. */
  void trim(Log log, long startOffset) {
    NavigableMap<Long, KeyBlock> blocks = logs.getOrDefault(log, EMPTY);
    while (!blocks.isEmpty() && blocks.firstEntry().getValue().toOffset() <= startOffset) {
      dropFirst(log, blocks);
    }
  }

  /** Gives memory back while it holds too much, or clients' budgets are running short. */
  void shrink() {
    while (!logs.isEmpty() && isTooLarge()) {
      Map.Entry<Log, NavigableMap<Long, KeyBlock>> eldest = logs.firstEntry();
      dropFirst(eldest.getKey(), eldest.getValue());
    }
  }

  private boolean isTooLarge() {
    return share.usedBytes() > share.ceilingBytes()
        || (share.usedBytes() > share.ceilingBytes() / MemoryAccount.CEILING_PER_FLOOR
            && account.borrowedBytes() > account.lendableBytes() / 2);
  }

  private void dropFirst(Log log, NavigableMap<Long, KeyBlock> blocks) {
    share.charge(-blocks.pollFirstEntry().getValue().heapBytes());
    if (blocks.isEmpty()) {
      logs.remove(log);
    }
  }
}
