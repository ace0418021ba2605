package dev.keelson.store.segment;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive entries on their way to a file, each as an {@link EntryBody}. They are copied
 * straight from where they lie, with no object made for each.
 */
public interface Bodies {
  Bodies NONE = of(List.of());

  int count();

  int length(int i);

  /** Puts body number {@code i} at the position of {@code into}, and advances that. */
  default void copy(int i, ByteBuffer into) {
    copy(i, 0, length(i), into);
  }

  /** The same for a part of that body. */
  void copy(int i, int from, int bytes, ByteBuffer into);

  /** All but the first {@code skipped}. */
  default Bodies skip(int skipped) {
    Bodies all = this;
    return new Bodies() {
      @Override
      public int count() {
        return all.count() - skipped;
      }

      @Override
      public int length(int i) {
        return all.length(skipped + i);
      }

      @Override
      public void copy(int i, int from, int bytes, ByteBuffer into) {
        all.copy(skipped + i, from, bytes, into);
      }

      @Override
      public Bodies skip(int more) {
        return all.skip(skipped + more);
      }
    };
  }

  static Bodies of(List<ByteBuffer> bodies) {
    return new Bodies() {
      @Override
      public int count() {
        return bodies.size();
      }

      @Override
      public int length(int i) {
        return bodies.get(i).limit();
      }

      @Override
      public void copy(int i, int from, int bytes, ByteBuffer into) {
        into.put(bodies.get(i).slice(from, bytes));
      }
    };
  }
}
