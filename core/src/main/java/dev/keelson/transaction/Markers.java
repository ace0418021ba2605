package dev.keelson.transaction;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.group.Groups;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.transaction.TransactionalId.Decision;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;

/** Writes markers. Any loop may call, and is called back. */
record Markers(Loops loops, Partitions partitions, Cluster cluster, Groups groups) {
  private static final long FIRST_PAUSE_NANOS = Nanos.millis(10);
  private static final long MAX_PAUSE_NANOS = Nanos.millis(500);

  /** Tries once. {@code done} is told whether the partition has the marker, or is gone. */
  void tryPartition(Decision decision, long partitionId, Consumer<Boolean> done) {
    // A partition that returns asks about its open transactions, so only a commit need wait for it.
    Metadata metadata = cluster.metadata();
    Transaction transaction = decision.transaction();
    if (decision.commits() ? metadata.isGone(partitionId) : metadata.isDeleted(partitionId)) {
      done.accept(true);
      return;
    }
    ByteBuffer marker =
        TransactionalBatches.marker(transaction, decision.commits(), decision.wallMillis());
    partitions.publish(
        partitionId,
        transaction.serial(),
        marker,
        outcome -> done.accept(outcome instanceof Outcome.Saved));
  }

  void tryGroup(Decision decision, String group, Consumer<Boolean> done) {
    Consumer<Boolean> reply = loops.replyHere(done);
    loops
        .control()
        .execute(
            () -> groups.endTransaction(group, decision.transaction(), decision.commits(), reply));
  }

  /**
   * Tries each target until it has worked, and then calls back. Once it is no longer wanted, it
   * only stops.
   */
  <T> void insist(
      List<T> targets,
      BiConsumer<T, Consumer<Boolean>> attempt,
      BooleanSupplier isWanted,
      Consumer<T> onWorked,
      Runnable done) {
    var left = new MutableInteger(targets.size() + 1);
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() == 0) {
            done.run();
          }
        };
    targets.forEach(
        target ->
            repeat(
                then -> attempt.accept(target, then),
                isWanted,
                FIRST_PAUSE_NANOS,
                () -> {
                  onWorked.accept(target);
                  countDown.run();
                }));
    countDown.run();
  }

  private void repeat(
      Consumer<Consumer<Boolean>> attempt,
      BooleanSupplier isWanted,
      long pauseNanos,
      Runnable done) {
    if (isWanted.getAsBoolean()) {
      attempt.accept(
          hasWorked -> {
            if (hasWorked) {
              done.run();
            } else {
              loops
                  .current()
                  .schedule(
                      pauseNanos,
                      () ->
                          repeat(
                              attempt, isWanted, Math.min(2 * pauseNanos, MAX_PAUSE_NANOS), done));
            }
          });
    }
  }
}
