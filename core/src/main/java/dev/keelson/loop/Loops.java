package dev.keelson.loop;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's loops. Each <i>shard</i> owns some of the partitions and some of the clients'
 * connections. The <i>control loop</i> owns what is node-wide. No loop ever waits for another.
 *
 * <p>Any thread may call.
 */
public final class Loops {
  public static final int MAX_SHARDS = 32;

  /** Gives the loops their threads. Any thread may call. */
  public interface Runner {
    /** See {@link Loops#nanos}. */
    long nanos();

    /** The loop whose task the calling thread is running, if any. */
    @Nullable Loop current();

    /** Whether no loop is running, so that the caller may touch any. That is so during start-up. */
    boolean isAtRest();

    /** The number of the caller's thread, below {@link Loops#count}. Only a loop may ask. */
    int thread();

    /** If the caller's thread is the shard's, runs {@code task} there as the shard. */
    boolean tryRunAs(ShardLoop shard, Runnable task);

    /** The shard has been given a task. */
    void wake(ShardLoop shard);

    /** See {@link Loops#takeCpuNanos}. Only the control loop calls this. */
    long[] takeCpuNanos();
  }

  private final Loop control;
  private final Runner runner;
  private final List<ShardLoop> shards;
  Stage.Listener stageListener = (_, _, _) -> {};
  private final Headroom headroom = new Headroom();
  private final KeptBuffers keptBuffers = new KeptBuffers();
  private final BufferPool bufferPool = new BufferPool(keptBuffers);

  public Loops(Loop control, int shardCount, SplittableRandom seeds, Runner runner) {
    if (shardCount < 1 || shardCount > MAX_SHARDS) {
      throw new IllegalArgumentException("cannot run " + shardCount + " shards");
    }
    this.control = control;
    this.runner = runner;
    shards =
        IntStream.range(0, shardCount)
            .mapToObj(index -> new ShardLoop(this, runner, index, seeds.split()))
            .toList();
  }

  /** Only for start-up. */
  public void onWait(Stage.Listener listener) {
    stageListener = listener;
  }

  public Loop control() {
    return control;
  }

  public Headroom headroom() {
    return headroom;
  }

  public KeptBuffers keptBuffers() {
    return keptBuffers;
  }

  public BufferPool bufferPool() {
    return bufferPool;
  }

  public List<ShardLoop> shards() {
    return shards;
  }

  /** The shard that owns a partition. IDs are mixed, because placement may follow their pattern. */
  public ShardLoop shardOf(long partitionId) {
    long hash = (partitionId * 0x9e3779b97f4a7c15L) >>> 32;
    return shards.get((int) ((hash * shards.size()) >>> 32));
  }

  /** The caller's loop. During start-up that is the control loop. */
  public Loop current() {
    Loop current = runner.current();
    if (current == null) {
      require(control);
      return control;
    }
    return current;
  }

  public boolean isCurrent(Loop loop) {
    return loop.equals(runner.current());
  }

  /** The loops are numbered: first the shards, then the control loop. */
  public int count() {
    return shards.size() + 1;
  }

  public Loop get(int index) {
    return index == shards.size() ? control : shards.get(index);
  }

  public int indexOf(Loop loop) {
    return loop instanceof ShardLoop shard ? shard.index() : shards.size();
  }

  /**
   * The number of the caller's thread, below {@link #count}. Loops on one thread may share what
   * they let go of by {@link Loop#atTurnEnd}, since a shard changes threads only between turns.
   */
  public int thread() {
    return runner.thread();
  }

  /** Makes one object for each loop. */
  public <T> PerLoop<T> each(Function<Loop, T> make) {
    return new PerLoop<>(this, IntStream.range(0, count()).mapToObj(this::get).map(make).toList());
  }

  /** Returns a callback for any thread, which passes its argument to the caller's loop. */
  public <T> Consumer<T> replyHere(Consumer<T> done) {
    Loop caller = current();
    return answer -> caller.execute(() -> done.accept(answer));
  }

  /**
   * Puts a question to every shard at once. {@code done} gets their answers, in the order of the
   * shards, on the caller's loop.
   */
  public <T> void askShards(BiConsumer<ShardLoop, Consumer<T>> question, Consumer<List<T>> done) {
    Loop caller = current();
    var answers = new ArrayList<T>(Collections.nCopies(shards.size(), null));
    var awaited = new AtomicInteger(shards.size());
    for (ShardLoop shard : shards) {
      Consumer<T> reply =
          answer -> {
            answers.set(shard.index(), answer);
            if (awaited.decrementAndGet() == 0) {
              caller.execute(() -> done.accept(answers));
            }
          };
      shard.execute(() -> question.accept(shard, reply));
    }
  }

  /**
   * Gives the shards a turn each, one after another, for work of which a node should do only one
   * piece at a time. A turn ends with the task that it is given. {@code done} runs on the caller's
   * loop.
   */
  public void inTurns(BiConsumer<ShardLoop, Runnable> turn, Runnable done) {
    Loop caller = current();
    Runnable next = () -> caller.execute(done);
    for (ShardLoop shard : shards.reversed()) {
      Runnable after = next;
      next = () -> shard.execute(() -> turn.accept(shard, after));
    }
    next.run();
  }

  /** Runs {@code done} on the caller's loop once every shard has ended the task that it is in. */
  public void afterPresentTasks(Runnable done) {
    this.<Boolean>askShards((_, reply) -> reply.accept(true), _ -> done.run());
  }

  /** How long the oldest task in any shard's mailbox has waited. */
  public long longestWaitNanos() {
    return shards.stream().mapToLong(ShardLoop::waitNanos).max().orElse(0);
  }

  /**
   * For each loop, by its number: the CPU time that its thread has had since the last call, plus
   * the time for which the garbage collector has stopped it. Only the control loop may ask.
   */
  public long[] takeCpuNanos() {
    require(control);
    return runner.takeCpuNanos();
  }

  /** The time of the caller's cycle. A thread that runs no loop reads the clock. */
  public long nanos() {
    return runner.nanos();
  }

  void require(Loop owner) {
    Loop current = runner.current();
    if (!owner.equals(current) && (current != null || !runner.isAtRest())) {
      throw new AssertionError(
          "broken invariant: only a loop's own tasks touch its state, but %s was called from %s"
              .formatted(owner, current == null ? "no loop" : current));
    }
  }
}
