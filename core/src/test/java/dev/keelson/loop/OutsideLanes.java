package dev.keelson.loop;

/** For a checker that a lane's task has called, and that runs a store or a node of its own. */
public final class OutsideLanes {
  private OutsideLanes() {}

  public static void run(Runnable check) {
    Lane lane = Lane.current();
    Lane.CURRENT.set(null);
    try {
      check.run();
    } finally {
      Lane.CURRENT.set(lane);
    }
  }
}
