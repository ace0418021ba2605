package dev.keelson.stream;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that get ticks. One that has nothing pending is left asleep until something happens
 * to it, so an idle stream costs no time, however many there are.
 */
final class Rota {
  private static final Logger LOG = LoggerFactory.getLogger(Rota.class);

  private final List<Replica> all;
  private final List<Replica> awake = new ArrayList<>();
  private int inspected;

  Rota(List<Replica> all) {
    this.all = all;
  }

  /** It may grow while it is being walked. */
  List<Replica> awake() {
    return awake;
  }

  void add(Replica replica) {
    awake.add(replica);
  }

  /** Called at the end of each tick. */
  void review() {
    awake.removeIf(
        replica -> {
          replica.awake = !replica.isDeleted() && !replica.isQuiet();
          return !replica.awake;
        });
    if (!all.isEmpty()) {
      inspected = (inspected + 1) % all.size();
      inspect(all.get(inspected));
    }
  }

  /**
   * A missed wake-up would stop a stream for good. This makes it a delay, and fails a simulation.
   */
  private static void inspect(Replica replica) {
    if (!replica.awake && !replica.isQuiet()) {
      LOG.error(
          "A stream was held up by a bug in Keelson. Please report it.",
          new IllegalStateException("stream " + replica.stream + " slept with work to do"));
      replica.wake();
    }
  }
}
