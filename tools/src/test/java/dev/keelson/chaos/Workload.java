package dev.keelson.chaos;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;

/**
 * Clients of one kind, the record of what they sent and were told, and the check of that record.
 * Each is named in {@link Workloads}. Its methods are called from one thread, in their order here.
 *
 * <p>After each fault the run waits until every activity that was ever given to {@link
 * ClientHistory#progressed} has begun and succeeded again.
 */
public interface Workload {
  /** Makes its streams and groups on the healthy cluster, and sets its clients to work. */
  void start();

  /**
   * Tells that a recovery or a restore has just been done. The clients have run all through it, and
   * the nodes have their old addresses. The loss is also in {@link ClientHistory#losses}.
   */
  default void lost(Loss loss) {}

  /**
   * Whether a client knows that this producer's transaction, which a recovery has left open, was
   * committed. The {@link DoubtOperator} asks from its own thread, and otherwise aborts it.
   */
  default boolean hasSeenCommit(long producerId, Admin admin)
      throws ExecutionException, InterruptedException {
    return false;
  }

  /** Tells the clients to begin nothing new, and returns at once. Faults may still be there. */
  void stop();

  /** With every fault mended, settles what is unanswered, reads what is stored, and hangs up. */
  void drain() throws InterruptedException;

  /** Checks the record. It is called even if {@link #drain} failed, and the nodes are gone. */
  Verdict check();

  /** By name, checks of the record with one wrong planted in it. Each must find a breach. */
  Map<String, Supplier<Verdict>> plants();

  /** Makes {@link #plants} that each put one of these wrongs into a fresh copy of a record. */
  static <R> Map<String, Supplier<Verdict>> plants(
      Map<String, Consumer<R>> wrongs, Supplier<R> copies, Function<R, Verdict> check) {
    var plants = new TreeMap<String, Supplier<Verdict>>();
    wrongs.forEach(
        (name, wrong) ->
            plants.put(
                name,
                () -> {
                  R copy = copies.get();
                  wrong.accept(copy);
                  return check.apply(copy);
                }));
    return plants;
  }
}
