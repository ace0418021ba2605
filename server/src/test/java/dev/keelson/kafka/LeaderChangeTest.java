package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.only;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What keeps a stock client from backing off, or from waiting, when its leader changes. */
class LeaderChangeTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire client = node.connect();

  private void moveTo(int leader, int epoch) {
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(leader, epoch));
  }

  private int leaderInAnswer() {
    return client
        .answer(MetadataResponseData.class)
        .topics()
        .find("scans")
        .partitions()
        .getFirst()
        .leaderId();
  }

  @Test
  void sickNodeSendsProducersToTheLeaderButForwardsForThoseThatReadNoAnswers() {
    moveTo(2, 2);
    node.memoryPartitions.sick = true;

    var answer = only(client.ask(12, produce("scans", batch("a")), ProduceResponseData.class));
    assertThat(answer.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(answer.currentLeader().leaderId()).isEqualTo(2);
    assertThat(answer.currentLeader().leaderEpoch()).isEqualTo(2);
    assertThat(node.memoryPartitions.publishes).isEmpty();

    node.memoryPartitions.savesAtOnce = false;
    client.send(12, produce("scans", batch("b")).setAcks((short) 0));
    node.runMillis(5);
    assertThat(node.memoryPartitions.publishes).hasSize(1);
  }

  @Test
  void metadataAskedForDuringAnElectionNamesTheWinner() {
    moveTo(2, 2);
    node.memoryPartitions.justFailed.add(2);

    client.send(12, metadata("scans"));
    node.runMillis(100);
    assertThat(client.hasAnswer()).isFalse();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(3, 3));
    node.runMillis(2);

    assertThat(leaderInAnswer()).isEqualTo(3);
  }

  @Test
  void electionThatNeverEndsHoldsUpAClientOnlyOnce() {
    moveTo(2, 2);
    node.memoryPartitions.justFailed.add(2);

    client.send(12, metadata("scans"));
    node.runMillis(450);
    assertThat(leaderInAnswer()).isEqualTo(2);

    client.send(12, metadata("scans"));
    assertThat(leaderInAnswer()).isEqualTo(2);
  }

  @Test
  void longPollMakesWayForARequestBehindItAndTheNextIsBrief() {
    client.send(12, fetch("scans", 0));
    assertThat(client.hasAnswer()).isFalse();

    client.send(12, metadata("scans"));
    client.answer(FetchResponseData.class);
    assertThat(leaderInAnswer()).isEqualTo(1);

    client.send(12, fetch("scans", 0));
    node.runMillis(10);
    assertThat(client.hasAnswer()).isTrue();
  }
}
