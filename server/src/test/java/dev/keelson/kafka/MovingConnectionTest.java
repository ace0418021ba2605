package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.partition.Outcome;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Publishes keep their order only if they start on one loop. So a connection follows its batches to
 * their partition's shard only when none of them can still be on its way there.
 */
class MovingConnectionTest implements KafkaAuthorizer {
  private final TestKafkaListener node = new TestKafkaListener();
  private final Loops loops = node.loop.loops();
  private final TestKafkaListener.Wire wire = node.connect();
  private final SequencedSet<Loop> startedOn = new LinkedHashSet<>();
  private String topic = "";
  private long partitionId;

  @Override
  public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
    startedOn.add(loops.current());
    return true;
  }

  @Override
  public boolean allows(ClientContext client, AclOperation what, ResourceType type, String name) {
    return true;
  }

  /** The first connection is given to shard 0. */
  @BeforeEach
  void leadAStreamOnAnotherShard() {
    assertThat(loops.shards()).hasSizeGreaterThan(1);
    do {
      topic += "s";
      partitionId = node.lead(topic).partitionId();
    } while (loops.shardOf(partitionId).index() == 0);
    node.listener.authorizeWith(this);
  }

  @Test
  void connectionMovesOnlyOnceItsPublishesAreAnswered() {
    node.memoryPartitions.savesAtOnce = false;
    publishForty(-1);
    assertThat(startedOn).containsExactly(loops.get(0));

    node.memoryPartitions.publishes.forEach(
        publish -> loops.get(0).execute(() -> publish.done().accept(new Outcome.Saved(0))));
    node.runMillis(1);
    publishForty(-1);

    assertThat(startedOn).containsExactly(loops.get(0), loops.shardOf(partitionId));
  }

  @Test
  void connectionThatAwaitsNoAnswersNeverMoves() {
    publishForty(0);

    assertThat(startedOn).containsExactly(loops.get(0));
  }

  private void publishForty(int acks) {
    for (int i = 0; i < 40; i++) {
      wire.send(12, produce(topic, batch("parcel")).setAcks((short) acks));
      node.runMillis(1);
    }
  }
}
