package dev.keelson.store.wal;

import dev.keelson.store.Store;
import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far the write-ahead log has been synced, kept in the machine's memory and not on the volume.
 * It is written after each sync and before the sync is reported, so it is never behind an
 * acknowledgment. A start that finds its log at the mark is <i>clean</i>: nothing has gone back.
 *
 * <p>The mark names its run by the log's salt, which every start draws anew. So it does not vouch
 * for a folder that has run since without it.
 */
public final class HighWaterMark {
  /** The continuity, the incarnation, the salt before the last start and the salt after it. */
  private static final int HEADER_BYTES = 4 * Long.BYTES;

  private static final int SLOTS = 2;

  /** A slot has the end of a recent sync, and what was surely durable then. */
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private static final int BYTES = HEADER_BYTES + SLOTS * SLOT_BYTES;

  private final Disk.@Nullable File file;

  /** The slots are followed by the memo's length and the memo. An earlier release left neither. */
  private final ByteBuffer found =
      ByteBuffer.allocate(BYTES + Integer.BYTES + Store.MAX_MEMO_BYTES);

  private final List<ByteBuffer> slots = new ArrayList<>();
  private long continuity;
  private byte[] memoAtStart = {};

  /** Reads the mark that the last run left, if there is one. */
  public HighWaterMark(Disk disk) throws IOException {
    file = disk.openMark();
    if (file != null) {
      file.read(found, 0);
    }
    while (slots.size() < SLOTS) {
      slots.add(disk.allocate(SLOT_BYTES));
    }
  }

  /** Whether this very log has been durable beyond {@code end}. */
  public boolean provesLoss(int incarnation, long salt, long end) {
    return isFound()
        && (found.getLong(8) == incarnation || isOfRun(salt))
        && end < highest(Long.BYTES);
  }

  /** Whether the run that wrote this very log has synced nothing beyond {@code end}. */
  public boolean provesWhole(long salt, long end) {
    return isFound() && found.getLong(24) == salt && end >= highest(0);
  }

  private boolean isFound() {
    return found.position() >= BYTES;
  }

  private boolean isOfRun(long salt) {
    return found.getLong(16) == salt || found.getLong(24) == salt;
  }

  private long highest(int field) {
    long highest = 0;
    for (int at = HEADER_BYTES; at < BYTES; at += SLOT_BYTES) {
      highest = Math.max(highest, found.getLong(at + field));
    }
    return highest;
  }

  /**
   * Takes the mark over for a run whose log begins at {@code end}. This comes before the new salt
   * is durable, and names both salts, so that a crash during a start does not spoil the next.
   */
  public void begin(int incarnation, long oldSalt, long newSalt, long end, LongSupplier random)
      throws IOException {
    boolean isClean = isFound() && isOfRun(oldSalt) && end >= highest(0);
    continuity = isClean ? found.getLong(0) : random.getAsLong();
    memoAtStart = new byte[isClean ? Math.clamp(found.getInt(BYTES), 0, Store.MAX_MEMO_BYTES) : 0];
    found.get(BYTES + Integer.BYTES, memoAtStart);
    var out = ByteBuffer.allocate(BYTES + Integer.BYTES);
    out.putLong(continuity).putLong(incarnation).putLong(oldSalt).putLong(newSalt);
    while (out.position() < BYTES) {
      out.putLong(end).putLong(0); // What was recovered is not yet known to be durable.
    }
    if (file != null) {
      file.write(out.putInt(memoAtStart.length).flip(), 0);
    }
  }

  /** See {@link Store#putMemo}. */
  public void putMemo(byte[] memo) throws IOException {
    if (file != null) {
      var out = ByteBuffer.allocate(Integer.BYTES + memo.length);
      file.write(out.putInt(memo.length).put(memo).flip(), BYTES);
    }
  }

  /** Without its salts the mark vouches for no run. It can still prove a loss. */
  public void giveUp() throws IOException {
    if (file != null) {
      file.write(ByteBuffer.allocate(2 * Long.BYTES), 2L * Long.BYTES);
    }
  }

  public byte[] memoAtStart() {
    return memoAtStart.clone();
  }

  /** See {@link Store#continuity}. */
  public long continuity() {
    return continuity;
  }

  /**
   * Called by each of the log's threads after its sync. Syncs overlap, and an earlier one may yet
   * fail, so {@code durable} can be less than {@code end}.
   */
  void synced(int thread, long end, long durable) throws IOException {
    if (file != null) {
      ByteBuffer slot = slots.get(thread % SLOTS);
      synchronized (slot) {
        slot.clear().putLong(0, Math.max(end, slot.getLong(0)));
        slot.putLong(Long.BYTES, Math.max(durable, slot.getLong(Long.BYTES)));
        file.write(slot, HEADER_BYTES + (long) (thread % SLOTS) * SLOT_BYTES);
      }
    }
  }
}
