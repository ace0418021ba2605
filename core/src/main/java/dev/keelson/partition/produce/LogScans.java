package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one shard's logs for whoever looks for a producer's batches. Scans take turns, a small
 * piece each, so they neither hold up the shard nor each other. One read is on the disk at a time,
 * and a scan of what is in memory never waits for it.
 */
final class LogScans {
  private static final int PIECE_BYTES = 256 << 10;

  /** Most scans of memory want only their first entry. */
  private static final int PIECE_ENTRIES = 16;

  /** One reader of a log. It gets one piece for each call of {@link #request}. */
  interface Scan {
    StoredLog log();

    /** The committed offset from which to read. */
    long cursor();

    /** If it is not, it hears nothing more. */
    boolean isWanted();

    /**
     * Takes the payloads of consecutive batches, which are valid only during the call. There are
     * none if the log cannot be read there.
     */
    void accept(List<ByteBuffer> payloads);
  }

  private final Loop loop;
  private final ArrayDeque<Scan> requested = new ArrayDeque<>();

  /** The first is being read. */
  private final ArrayDeque<Scan> onDisk = new ArrayDeque<>();

  private boolean isScheduled;
  private int bytesLeft;

  LogScans(Loop loop) {
    this.loop = loop;
  }

  void request(Scan scan) {
    requested.addLast(scan);
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isScheduled && !requested.isEmpty()) {
      isScheduled = true;
      loop.schedule(0, this::takeTurn);
    }
  }

  private void takeTurn() {
    bytesLeft = PIECE_BYTES;
    for (int left = requested.size(); left > 0 && bytesLeft > 0; left--) {
      Scan scan = requested.removeFirst();
      if (scan.isWanted() && !readMemory(scan)) {
        onDisk.addLast(scan);
        if (onDisk.size() == 1) {
          readDisk();
        }
      }
    }
    isScheduled = false;
    scheduleTurn();
  }

  private boolean readMemory(Scan scan) {
    var entries = new ArrayList<Entry>();
    StoredLog log = scan.log();
    log.recent()
        .visit(
            scan.cursor(),
            log.commitIndex(),
            entry -> {
              entries.add(entry);
              bytesLeft -= entry.payload().remaining();
              return bytesLeft > 0 && entries.size() < PIECE_ENTRIES;
            });
    List<ByteBuffer> payloads = payloadsOf(entries);
    if (!payloads.isEmpty()) {
      scan.accept(payloads);
    }
    return !payloads.isEmpty();
  }

  private void readDisk() {
    while (!onDisk.isEmpty() && !onDisk.getFirst().isWanted()) {
      onDisk.removeFirst();
    }
    Scan scan = onDisk.peekFirst();
    if (scan != null) {
      scan.log().readFromOffset(scan.cursor(), PIECE_BYTES, Priority.BACKGROUND, this::onRead);
    }
  }

  private void onRead(Read read) {
    Scan scan = onDisk.removeFirst();
    readDisk();
    if (scan.isWanted()) {
      scan.accept(read instanceof Read.Entries found ? payloadsOf(found.entries()) : List.of());
    }
  }

  /** A scan has unpacked so much of its piece, which counts against this turn. */
  void charge(int bytes) {
    bytesLeft = Math.max(0, bytesLeft - bytes);
  }

  private static List<ByteBuffer> payloadsOf(List<Entry> entries) {
    return entries.stream().filter(entry -> entry.records() > 0).map(Entry::payload).toList();
  }
}
