package dev.keelson.kafka.network;

/** Runs a task once every part of a request is done, whether the parts end at once or later. */
public final class Countdown {
  private final Runnable then;
  private int open = 1;

  public Countdown(Runnable then) {
    this.then = then;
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
