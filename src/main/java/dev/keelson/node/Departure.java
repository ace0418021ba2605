package dev.keelson.node;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.DiskStore;
import dev.keelson.stream.Hosting;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps by which a node stops on SIGTERM. Each has a time limit, and may be skipped safely:
 * they make the stop invisible and the next start quick, but nothing saved depends on them.
 */
record Departure(
    Loop loop,
    Hosting hosting,
    ClientPorts ports,
    Doors doors,
    TcpNetwork network,
    DiskStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);

  private static final long HAND_OFF_NANOS = Nanos.seconds(10);
  private static final long DRAIN_NANOS = Nanos.seconds(3);
  private static final long CHECKPOINT_NANOS = Nanos.seconds(3);
  static final long MAX_NANOS = HAND_OFF_NANOS + DRAIN_NANOS + CHECKPOINT_NANOS;

  /**
   * Publishes are forwarded until their clients have found the new leaders, and so fall silent. A
   * client finds out only when it next publishes, and backs off if this node has gone by then.
   */
  private static final long SILENCE_NANOS = Nanos.seconds(1);

  private static final long POLL_NANOS = Nanos.millis(1);

  void begin(Runnable exit) {
    LOG.info("Stopping: handing off streams");
    doors.redirectClients();
    step("hand off every stream", HAND_OFF_NANOS, hosting::leave, () -> drain(exit));
  }

  private void drain(Runnable exit) {
    ports.stopListening();
    Consumer<Runnable> awaitSilence = done -> awaitSilence(loop.nanos(), done);
    step("see every client off", DRAIN_NANOS, awaitSilence, () -> close(exit));
  }

  private void close(Runnable exit) {
    doors.dismissClients();
    ports.closeClients();
    network.close();
    step("write a last checkpoint", CHECKPOINT_NANOS, store::close, exit);
  }

  private void awaitSilence(long sinceNanos, Runnable done) {
    long silentSinceNanos = hosting.unansweredBytes() > 0 ? loop.nanos() : sinceNanos;
    if (loop.nanos() - silentSinceNanos >= SILENCE_NANOS) {
      done.run();
    } else {
      loop.schedule(POLL_NANOS, () -> awaitSilence(silentSinceNanos, done));
    }
  }

  /** Runs {@code next} once: when the work says that it is done, or else at the limit. */
  private void step(String aim, long limitNanos, Consumer<Runnable> work, Runnable next) {
    var once =
        new Runnable() {
          boolean over;

          @Override
          public void run() {
            if (!over) {
              over = true;
              loop.schedule(0, next);
            }
          }
        };
    loop.schedule(
        limitNanos,
        () -> {
          if (!once.over) {
            LOG.warn("Could not {} in {} ms; going on", aim, Nanos.toMillis(limitNanos));
            once.run();
          }
        });
    work.accept(once);
  }
}
