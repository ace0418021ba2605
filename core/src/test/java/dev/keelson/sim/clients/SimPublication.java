package dev.keelson.sim.clients;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.FrontDoor;
import dev.keelson.door.OfferedBatch;
import dev.keelson.door.Publication;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.record.Refusal;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The simulator's listener: takes one batch through a node's front door. */
final class SimPublication extends Publication {
  private static final Outcome NOT_STORED = new Outcome.Refused(Outcome.Reason.NO_LEADER);

  /** {@code ifKeyless} runs in place of {@code reply} if a compacted stream refuses the batch. */
  SimPublication(
      FrontDoor door,
      Topic topic,
      long partitionId,
      long producerKey,
      BatchSender sender,
      ByteBuffer bytes,
      Consumer<Outcome> reply,
      Runnable ifKeyless) {
    super(door.connect(true), Rights.ALL, true);
    add(
        new OfferedBatch(
            this, topic.name(), topic.id(), topic.partitionIds().indexOf(partitionId)) {
          {
            setSent(MemoryRecords.readableRecords(bytes));
          }

          @Override
          protected long producerKey(DefaultRecordBatch header) {
            return producerKey;
          }

          @Override
          protected BatchSender onSend(DefaultRecordBatch header, long maxTimeMillis) {
            return sender;
          }

          @Override
          protected void onOutcome(Outcome outcome) {
            reply.accept(outcome);
          }

          @Override
          protected void onRefusal(Refusal refusal) {
            switch (refusal.error()) {
              case NOT_LEADER_OR_FOLLOWER, NOT_ENOUGH_REPLICAS, UNKNOWN_TOPIC_ID ->
                  reply.accept(NOT_STORED);
              case INVALID_RECORD -> ifKeyless.run();
              default -> throw new AssertionError("a sound batch was refused: " + refusal);
            }
          }
        });
  }

  @Override
  protected void attempt(Runnable step) {
    step.run();
  }

  @Override
  protected void onWait() {}

  @Override
  protected void onHandedOver() {}

  @Override
  protected void onAnswered() {}
}
