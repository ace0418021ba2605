package dev.keelson.node;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.ManyToOneConcurrentLinkedQueue;

/** A further thread that only reads and writes client sockets, and the mail to and from it. */
final class SocketLoop {
  static final int COUNT = Integer.getInteger("keelson.socketLoops", 0);
  private static final boolean PACED = !Boolean.getBoolean("keelson.socketLoops.eager");
  private static final long PACE_CHECK_NANOS = 100_000_000;

  final EventLoop loop;
  final Mail toSockets;
  final Mail toCore;

  SocketLoop(EventLoop core, int number) {
    var made = new CompletableFuture<EventLoop>();
    Thread.ofPlatform()
        .name("keelson-sockets-" + number)
        .daemon()
        .start(
            () -> {
              var own = new EventLoop(core::fail);
              made.complete(own);
              own.run();
            });
    loop = made.join();
    toSockets = new Mail(core, loop);
    toCore = new Mail(loop, core::executeInNextCycle);
    if (PACED) {
      core.every(
          PACE_CHECK_NANOS,
          () -> {
            long gatherNanos = core.gatherNanos();
            loop.execute(() -> loop.gatherFor(gatherNanos));
          });
    }
  }

  /** One direction. All that a cycle posts costs the other thread one wake-up at most. */
  static final class Mail {
    private final Queue<Runnable> letters = new ManyToOneConcurrentLinkedQueue<>();
    private final AtomicBoolean rung = new AtomicBoolean();
    private final EventLoop sender;
    private final Executor receiver;
    private boolean ringDue;

    Mail(EventLoop sender, Executor receiver) {
      this.sender = sender;
      this.receiver = receiver;
    }

    void post(Runnable letter) {
      letters.add(letter);
      if (!ringDue) {
        ringDue = true;
        sender.atCycleEnd(this::ring);
      }
    }

    private void ring() {
      ringDue = false;
      if (!rung.getAndSet(true)) {
        receiver.execute(this::deliver);
      }
    }

    private void deliver() {
      rung.set(false);
      for (Runnable letter; (letter = letters.poll()) != null; ) {
        letter.run();
      }
    }
  }
}
