package dev.keelson.kafka.network;

import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs a task once every part of a request is done, whether the parts end at once or later. */
public final class Countdown {
  /** About a millisecond's work, if each is a call to a coordinator or to the controller. */
  private static final int PARTS_PER_CYCLE = 100;

  private final Runnable then;
  private int open = 1;

  public Countdown(Runnable then) {
    this.then = then;
  }

  /**
   * Starts a costly part for each item, some in each cycle, and runs {@code then} when all are
   * done. A part is given the task that ends it. If the parts do not all start at once, the
   * connection's later requests wait for the answer.
   */
  public static <T> void forEach(
      Call call, Iterable<T> items, BiConsumer<T, Runnable> part, Runnable then) {
    new Countdown(then).startSome(call, items.iterator(), part);
  }

  private <T> void startSome(Call call, Iterator<T> items, BiConsumer<T, Runnable> part) {
    for (int i = 0; i < PARTS_PER_CYCLE && items.hasNext(); i++) {
      begin();
      part.accept(items.next(), this::end);
    }
    if (items.hasNext()) {
      call.holdLaterRequests();
      call.loop().schedule(0, () -> startSome(call, items, part));
    } else {
      seal();
    }
  }

  public void begin() {
    open++;
  }

  public void end() {
    if (--open == 0) {
      then.run();
    }
  }

  /** Says that no more parts will begin. */
  public void seal() {
    end();
  }
}
