package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Service;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the controller, and sends a request until it is decided or the time is up. */
final class ControllerClient {
  private static final long GIVE_UP_NANOS = Nanos.seconds(25);
  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long FIRST_PAUSE_NANOS = Nanos.millis(5);
  private static final long LONGEST_PAUSE_NANOS = Nanos.millis(500);
  private static final int MAX_UNANSWERED = 10_000;
  private static final int NOBODY = -1;

  private record Awaited(long version, Errand errand, Result result) {}

  private final Loop loop;
  private final Peers peers;
  private final LocalCopy copy;
  private final Leaders leaders;
  private final PriorityQueue<Awaited> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Awaited::version));
  private int unanswered;

  ControllerClient(Loop loop, Peers peers, LocalCopy copy, Leaders leaders) {
    this.loop = loop;
    this.peers = peers;
    this.copy = copy;
    this.leaders = leaders;
    var release = new Paced(loop, 0, this::release);
    copy.onChange(_ -> release.ask());
  }

  void submit(Command command, Consumer<Result> done) {
    long id = loop.random().nextLong();
    long sinceVersion = copy.version();
    start(repeated -> new Request.Submit(id, sinceVersion, repeated, command), done);
  }

  /** For requests that do no harm if they are carried out twice. */
  void send(Request request, Consumer<Result> done) {
    start(_ -> request, done);
  }

  private void start(Function<Boolean, Request> request, Consumer<Result> done) {
    if (unanswered >= MAX_UNANSWERED) {
      loop.schedule(0, () -> done.accept(new Result.Unavailable()));
    } else {
      unanswered++;
      new Errand(request, done).call(NOBODY, NOBODY);
    }
  }

  private void release() {
    while (!awaited.isEmpty() && awaited.element().version() <= copy.version()) {
      Awaited next = awaited.remove();
      next.errand().finish(next.result());
    }
  }

  /** The leader heard of, or else any node that may know better: a seed, to begin with. */
  private int whomToAsk(int justFailed) {
    Leader leader = leaders.announced(Cluster.CONTROLLER_STREAM);
    if (leader != null && leader.node() != justFailed) {
      return leader.node();
    }
    Placement controller = copy.metadata().placement(Cluster.CONTROLLER_STREAM);
    if (controller == null) {
      return NOBODY;
    }
    List<Integer> nodes = new ArrayList<>(controller.replicas());
    nodes.addAll(peers.up());
    return nodes.get(loop.random().nextInt(nodes.size()));
  }

  private static Reply decode(@Nullable ByteBuffer reply) {
    try {
      return reply == null ? new Reply.Interrupted() : Reply.decode(reply);
    } catch (IllegalArgumentException _) {
      return new Reply.Interrupted();
    }
  }

  /** One request, through all its sendings. */
  private final class Errand {
    private final Function<Boolean, Request> request;
    private final Consumer<Result> done;
    private final Loop.Timer deadline = loop.schedule(GIVE_UP_NANOS, this::giveUp);
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private boolean mayBeCarriedOut;
    private boolean calling;
    private boolean finished;

    Errand(Function<Boolean, Request> request, Consumer<Result> done) {
      this.request = request;
      this.done = done;
    }

    void call(int advised, int justFailed) {
      if (finished) {
        return;
      }
      int node = advised != NOBODY ? advised : whomToAsk(justFailed);
      if (node == NOBODY) {
        callLater(NOBODY, NOBODY);
        return;
      }
      calling = true;
      ByteBuffer bytes = request.apply(mayBeCarriedOut).encode();
      peers.call(
          node, Service.CONTROLLER, bytes, CALL_TIMEOUT_NANOS, r -> answered(node, decode(r)));
    }

    private void answered(int from, Reply reply) {
      calling = false;
      if (finished) {
        return;
      }
      switch (reply) {
        case Reply.Decided(long version, var verdicts) -> {
          mayBeCarriedOut = true;
          awaited.add(new Awaited(version, this, new Result.Decided(verdicts)));
          release();
        }
        case Reply.Elsewhere(int node, var address) -> {
          if (copy.metadata().node(node) == null) {
            peers.locate(node, address);
          }
          callLater(node, from);
        }
        case Reply.NotNow _ -> callLater(NOBODY, from);
        case Reply.Interrupted _ -> {
          mayBeCarriedOut = true;
          callLater(NOBODY, from);
        }
        case Reply.Forgotten _ -> finish(new Result.Unknown());
      }
    }

    /** The jitter keeps a thousand nodes that started together from calling together. */
    private void callLater(int advised, int justFailed) {
      long waitNanos = loop.random().nextLong(pauseNanos / 2, pauseNanos);
      pauseNanos = Math.min(pauseNanos * 2, LONGEST_PAUSE_NANOS);
      loop.schedule(waitNanos, () -> call(advised, justFailed));
    }

    private void giveUp() {
      awaited.removeIf(entry -> entry.errand() == this);
      finish(mayBeCarriedOut || calling ? new Result.Unknown() : new Result.Unavailable());
    }

    void finish(Result result) {
      finished = true;
      unanswered--;
      deadline.cancel();
      done.accept(result);
    }
  }
}
