package dev.keelson.kafka.routing;

import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.budget.Alarm;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Partitions;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Lets a request wait until this node learns of a new topic or leader. A client may hear of one a
 * moment before this node does, and an error would cost it 100 ms or more of back-off. A request
 * waits on its own loop.
 */
public final class MetadataWaiters {
  private static final long GATHER_NANOS = Nanos.millis(1);
  private static final long FIRST_LOOK_NANOS = Nanos.millis(3);
  private static final long QUIET_NANOS = Nanos.millis(25);
  private static final long MAX_TOPIC_WAIT_NANOS = Nanos.millis(250);
  private static final long MAX_ELECTION_WAIT_NANOS = Nanos.millis(400);
  private static final long NO_LEADER_BACKOFF_NANOS = Nanos.seconds(2);
  private static final long BACKOFF_NANOS = Nanos.seconds(30);

  /** Until when a client is not held up again, after a wait that was in vain. */
  private static final class Backoff {
    private volatile long untilNanos;
  }

  private static final AttributeKey<Backoff> UNKNOWN_TOPIC_BACKOFF =
      AttributeKey.valueOf("unknownTopicBackoff");
  private static final AttributeKey<Backoff> NO_LEADER_BACKOFF =
      AttributeKey.valueOf("noLeaderBackoff");

  private final Loop loop;
  private final PerLoop<Waiters> waiters;

  public MetadataWaiters(Loop loop, Partitions partitions, Cluster cluster) {
    this.loop = loop;
    this.waiters = loop.loops().each(Waiters::new);
    cluster.onChange(this::metadataChanged);
    cluster.onLeaderChange(_ -> metadataChanged());
    partitions.onLeadership(_ -> metadataChanged());
  }

  /**
   * Runs {@code task} once: at the next change of metadata or of a leader, or after 25 ms if there
   * is none.
   */
  public void next(Runnable task) {
    waiters.get().add(task);
  }

  /**
   * Runs {@code then} once {@code known}, or after a short wait. Later requests wait with it. If
   * something is still unknown, {@link Call#isMetadataConfirmed} says whether it does not exist.
   */
  public void awaitTopics(Call call, BooleanSupplier known, Runnable then) {
    if (known.getAsBoolean()) {
      then.run();
      return;
    }
    var backoff = call.client().state(UNKNOWN_TOPIC_BACKOFF, _ -> new Backoff());
    long waitNanos = loop.nanos() < backoff.untilNanos ? 0 : MAX_TOPIC_WAIT_NANOS;
    call.holdLaterRequests();
    await(
        call,
        known,
        loop.nanos() + waitNanos,
        () -> {
          if (known.getAsBoolean()) {
            then.run();
          } else {
            backoff.untilNanos = loop.nanos() + BACKOFF_NANOS;
            call.awaitConfirmation(then);
          }
        });
  }

  /**
   * Runs {@code then} once the controller has confirmed the metadata. If it does not, the
   * connection is closed, since the answers that are lists have no way to say "try again".
   */
  public void requireConfirmation(Call call, Runnable then) {
    call.holdLaterRequests();
    call.awaitConfirmation(
        () -> {
          if (call.isMetadataConfirmed()) {
            then.run();
          } else {
            call.disconnect("the controller has not confirmed this node's metadata");
          }
        });
  }

  /**
   * Runs {@code then} once the leaders are known to be settled as of now, or after a short wait. A
   * client whose partition stays without a leader is not held up each time.
   */
  public void awaitLeaders(Call call, LongPredicate settledSince, Runnable then) {
    long askedAtNanos = loop.nanos();
    BooleanSupplier settled = () -> settledSince.test(askedAtNanos);
    if (settled.getAsBoolean()) {
      then.run();
      return;
    }
    waiters.get().alarm.ringBy(askedAtNanos + FIRST_LOOK_NANOS);
    var backoff = call.client().state(NO_LEADER_BACKOFF, _ -> new Backoff());
    long waitNanos = loop.nanos() < backoff.untilNanos ? 0 : MAX_ELECTION_WAIT_NANOS;
    await(
        call,
        settled,
        loop.nanos() + waitNanos,
        () -> {
          if (!settled.getAsBoolean()) {
            backoff.untilNanos = loop.nanos() + NO_LEADER_BACKOFF_NANOS;
          }
          then.run();
        });
  }

  /** A request that throws after its wait fails alone, as it would have before it. */
  private void await(Call call, BooleanSupplier condition, long deadlineNanos, Runnable then) {
    if (loop.nanos() >= deadlineNanos || condition.getAsBoolean()) {
      then.run();
    } else {
      next(() -> call.attempt(() -> await(call, condition, deadlineNanos, then)));
    }
  }

  private void metadataChanged() {
    waiters.all().forEach(Waiters::onChange);
  }

  /** The requests that wait on one loop. */
  private static final class Waiters {
    private final Loop loop;
    private final Alarm alarm;
    private final AtomicBoolean wantsNews = new AtomicBoolean();
    private List<Runnable> tasks = new ArrayList<>();

    Waiters(Loop loop) {
      this.loop = loop;
      alarm = new Alarm(loop, this::runTasks);
    }

    void add(Runnable task) {
      tasks.add(task);
      wantsNews.set(true);
      alarm.ringBy(loop.nanos() + QUIET_NANOS);
    }

    /** Called on the control loop. */
    void onChange() {
      if (wantsNews.getAndSet(false)) {
        loop.execute(() -> alarm.ringBy(loop.nanos() + GATHER_NANOS));
      }
    }

    private void runTasks() {
      List<Runnable> due = tasks;
      tasks = new ArrayList<>();
      Slices.forEach(loop, due, Runnable::run, () -> {});
    }
  }
}
