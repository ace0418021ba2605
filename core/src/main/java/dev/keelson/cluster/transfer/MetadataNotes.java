package dev.keelson.cluster.transfer;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A snapshot of the metadata and the deltas since, in the store's notes. Each note is a list of
 * {@link Fragment}s.
 *
 * <p>The notes are a numbered row, to whose end deltas are added. A new snapshot goes to a second
 * row, a note at a time, and a head says which row counts. A folder from below level 5 has the
 * whole snapshot in one note, and all the deltas in another.
 */
public final class MetadataNotes {
  private static final String HEAD = "cluster.metadata";
  private static final List<String> OF_LEVEL_4 = List.of("cluster.snapshot", "cluster.deltas");

  /** The last note is written again with each addition, until it has this much. */
  private static final int FULL_NOTE_BYTES = 16 << 10;

  private final Store store;

  /** 0 or 1. */
  private int row;

  /** How many notes of the row are full. The next has the {@link #tail}. */
  private int fullNotes;

  private final List<ByteBuffer> tail = new ArrayList<>();
  private long tailBytes;
  private long snapshotBytes;
  private long deltaBytes;

  public MetadataNotes(Store store) {
    this.store = store;
  }

  /** Gives every update that is stored. Those of one row are in order. */
  public void recover(Consumer<ByteBuffer> updates) {
    var keys = new ArrayList<>(OF_LEVEL_4);
    byte[] head = store.note(HEAD);
    if (head != null) {
      var in = new Decoder(ByteBuffer.wrap(head));
      row = in.integer();
      fullNotes = in.integer();
      snapshotBytes = in.number();
      deltaBytes = in.end(in.number());
      IntStream.range(0, fullNotes).forEach(index -> keys.add(keyOf(row, index)));
    }
    var joiner = new FragmentJoiner();
    for (String key : keys) {
      byte[] note = store.note(key);
      if (note != null) {
        var in = new Decoder(ByteBuffer.wrap(note));
        in.end(in.list(in::bytes)).stream()
            .map(Fragment::decode)
            .map(joiner::add)
            .filter(Objects::nonNull)
            .forEach(updates);
      }
    }
  }

  /** Whether these deltas are better added than replaced by a snapshot. */
  public boolean shouldAdd(Collection<ByteBuffer> deltas) {
    return !deltas.isEmpty() && deltaBytes + bytesOf(deltas) < snapshotBytes / 2;
  }

  /** The caller starts one change at a time. A power cut leaves it whole or not at all. */
  public void add(Collection<ByteBuffer> deltas, Runnable whenDurable) {
    deltaBytes += bytesOf(deltas);
    write(
        deltas.stream().flatMap(delta -> Fragment.cut(delta).stream()).toList().iterator(),
        whenDurable);
  }

  /** As {@link #add}, in place of all that is stored. */
  public void replace(ByteBuffer snapshot, Runnable whenDurable) {
    row = store.note(HEAD) == null ? 0 : 1 - row;
    fullNotes = 0;
    tail.clear();
    tailBytes = 0;
    snapshotBytes = snapshot.remaining();
    deltaBytes = 0;
    write(
        Fragment.cut(snapshot).iterator(),
        () -> {
          OF_LEVEL_4.forEach(this::empty);
          emptyFrom(0, 1 - row);
          emptyFrom(usedNotes(), row);
          whenDurable.run();
        });
  }

  /** Waits for the disk after each fragment's worth, so that publishes are not held up. */
  private void write(Iterator<ByteBuffer> fragments, Runnable whenDurable) {
    long writtenBytes = 0;
    while (fragments.hasNext() && writtenBytes < Fragment.MAX_BYTES) {
      tail.add(fragments.next());
      writtenBytes += tail.getLast().remaining();
    }
    tailBytes += writtenBytes;
    String key = keyOf(row, fullNotes);
    byte[] note = encode(tail);
    if (tailBytes >= FULL_NOTE_BYTES) {
      fullNotes++;
      tail.clear();
      tailBytes = 0;
    }
    if (fragments.hasNext()) {
      store.putNote(key, note, () -> write(fragments, whenDurable));
    } else {
      store.putNote(key, note, () -> {});
      var head = new Encoder().number(row).number(usedNotes()).number(snapshotBytes);
      store.putNote(HEAD, head.number(deltaBytes).end().toArray(), whenDurable);
    }
  }

  private int usedNotes() {
    return fullNotes + (tail.isEmpty() ? 0 : 1);
  }

  private void emptyFrom(int firstIndex, int ofRow) {
    for (int index = firstIndex; store.note(keyOf(ofRow, index)) != null; index++) {
      empty(keyOf(ofRow, index));
    }
  }

  private void empty(String key) {
    byte[] empty = encode(List.of());
    byte[] note = store.note(key);
    if (note != null && !Arrays.equals(note, empty)) {
      store.putNote(key, empty, () -> {});
    }
  }

  private static String keyOf(int row, int index) {
    return HEAD + "/" + row + "/" + index;
  }

  private static byte[] encode(List<ByteBuffer> fragments) {
    var out = new Encoder();
    return out.list(fragments, out::bytes).end().toArray();
  }

  private static long bytesOf(Collection<ByteBuffer> updates) {
    return updates.stream().mapToLong(ByteBuffer::remaining).sum();
  }
}
