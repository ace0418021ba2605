package dev.keelson.queue.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks about many items, some at a time. No answer may come inside the call that asks for it. */
public final class Fanout<T, R extends @Nullable Object> {
  static final int AT_ONCE = 64;

  private final List<T> items;
  private final BiConsumer<T, Consumer<R>> ask;
  private final Consumer<List<R>> done;
  private final List<R> answers;
  private int started;
  private int finished;

  @SuppressWarnings("NullAway") // Each null is replaced before the list is passed on.
  private Fanout(List<T> items, BiConsumer<T, Consumer<R>> ask, Consumer<List<R>> done) {
    this.items = items;
    this.ask = ask;
    this.done = done;
    answers = new ArrayList<>(Collections.nCopies(items.size(), null));
  }

  /** {@code done} gets the answers in the items' order. */
  public static <T, R extends @Nullable Object> void each(
      List<T> items, BiConsumer<T, Consumer<R>> ask, Consumer<List<R>> done) {
    var fanout = new Fanout<>(items, ask, done);
    if (items.isEmpty()) {
      done.accept(List.of());
    }
    for (int i = 0; i < AT_ONCE; i++) {
      fanout.askNext();
    }
  }

  private void askNext() {
    if (started < items.size()) {
      int index = started++;
      ask.accept(
          items.get(index),
          answer -> {
            answers.set(index, answer);
            if (++finished == items.size()) {
              done.accept(answers);
            } else {
              askNext();
            }
          });
    }
  }
}
