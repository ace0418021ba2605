package dev.keelson.door;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.record.Refusal;
import dev.keelson.schema.Feature;
import java.util.Iterator;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a stream may grow to a number of partitions. A numbered batch with several keys is
 * stored side by side, and may be stored only in part. If keys then move between the present
 * partitions, the rest of it lies behind later numbers. No key moves so at a multiple.
 */
public final class GrowthCheck {
  private static final int AT_ONCE = 64;
  private static final long PATIENCE_NANOS = Nanos.seconds(2);

  private final FrontDoor door;
  private final Topic stream;
  private final Iterator<Long> unasked;
  private final Consumer<@Nullable Refusal> done;
  private long heardNanos;
  private int open;
  private int answers;
  private boolean hasDevices;
  private boolean isOver;

  private GrowthCheck(FrontDoor door, Topic stream, Consumer<@Nullable Refusal> done) {
    this.door = door;
    this.stream = stream;
    this.done = done;
    unasked = stream.partitionIds().stream().filter(this::isUp).iterator();
    heardNanos = door.control.nanos();
  }

  /** {@code done} gets null if it may. It runs on the caller's loop, perhaps inside the call. */
  public static void run(
      FrontDoor door, Topic stream, int total, Consumer<@Nullable Refusal> done) {
    if (total <= stream.partitions()
        || total % stream.partitions() == 0
        || !door.cluster.metadata().isOn(Feature.GROWTH_BARRIER)) {
      done.accept(null);
    } else {
      var check = new GrowthCheck(door, stream, done);
      check.askMore();
      check.endIfSilent();
    }
  }

  private boolean isUp(long partitionId) {
    LeaderAndEpoch leader = door.cluster.leaderOf(partitionId);
    return leader != null && door.cluster.isUp(leader.node());
  }

  private void askMore() {
    for (; !isOver && open < AT_ONCE && unasked.hasNext(); open++) {
      door.barrier()
          .ask(
              stream,
              unasked.next(),
              ProducerQuestion.DEVICES,
              answer -> door.control.loops().current().execute(() -> take(answer)));
    }
    if (open == 0) {
      judge();
    }
  }

  private void take(ProducerAnswer answer) {
    open--;
    heardNanos = door.control.nanos();
    if (answer instanceof ProducerAnswer.Value(int found)) {
      answers++;
      hasDevices |= found != ProducerQuestion.NO_DEVICE;
      if (found == ProducerQuestion.DEVICE_WITH_BATCH) {
        end(onlyMultiples());
      }
    }
    askMore();
  }

  private void endIfSilent() {
    long leftNanos = heardNanos + PATIENCE_NANOS - door.control.nanos();
    if (leftNanos <= 0) {
      judge();
    } else if (!isOver) {
      door.control.loops().current().schedule(leftNanos, this::endIfSilent);
    }
  }

  /** A stream with no sign of a device grows though some of its partitions are down. */
  private void judge() {
    end(
        hasDevices && answers < stream.partitions()
            ? OfferedBatch.tryAgain(
                "No partitions were added: one could not say whether a batch is stored only in part.")
            : null);
  }

  private Refusal onlyMultiples() {
    long count = stream.partitions();
    return new Refusal(
        Errors.INVALID_PARTITIONS,
        "%s gets numbered batches with several keys, which keep their order only if its partitions are multiplied. Give it %d, %d or another multiple of %d."
            .formatted(stream.name(), 2 * count, 3 * count, count));
  }

  private void end(@Nullable Refusal refusal) {
    if (!isOver) {
      isOver = true;
      done.accept(refusal);
    }
  }
}
