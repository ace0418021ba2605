package dev.keelson.loop;

import java.util.List;

/** One object for each of a node's loops. Each is for the use of its own loop alone. */
public final class PerLoop<T> {
  private final Loops loops;
  private final List<T> objects;

  PerLoop(Loops loops, List<T> objects) {
    this.loops = loops;
    this.objects = objects;
  }

  /** The caller's own. */
  public T get() {
    return of(loops.current());
  }

  public T of(Loop loop) {
    return objects.get(loops.indexOf(loop));
  }

  public List<T> all() {
    return objects;
  }
}
