package dev.keelson.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The note that says which incarnations a folder is a copy of. It ends with the incarnation that
 * was drawn for the copy, so it no longer holds once damage or a rollback has drawn another.
 */
public final class CopiedFolder {
  public static final String NOTE = "store.copiedFrom";

  private static final int REMEMBERED = 8;

  private CopiedFolder() {}

  /** The note for a copy of a folder that had this note and this incarnation. */
  public static byte[] noteOfCopy(byte @Nullable [] note, int incarnation, int drawn) {
    var all = new ArrayList<>(originals(note, incarnation));
    all.addAll(List.of(incarnation, drawn));
    List<Integer> kept = all.subList(Math.max(0, all.size() - REMEMBERED), all.size());
    var out = ByteBuffer.allocate(Integer.BYTES * kept.size());
    kept.forEach(out::putInt);
    return out.array();
  }

  /** The earlier incarnations from which only copying has led to the store's present one. */
  public static List<Integer> originalsOf(Store store) {
    return originals(store.note(NOTE), store.incarnation());
  }

  private static List<Integer> originals(byte @Nullable [] note, int incarnation) {
    var all = new ArrayList<Integer>();
    for (var in = ByteBuffer.wrap(note == null ? new byte[0] : note); in.hasRemaining(); ) {
      all.add(in.getInt());
    }
    return !all.isEmpty() && all.removeLast() == incarnation ? all : List.of();
  }
}
