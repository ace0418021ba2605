package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.describeProducers;
import static dev.keelson.kafka.KafkaRequests.electLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.record.RecordBatches;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ReplicaApisTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire client = node.connect();

  private Errors electionResult() {
    return Errors.forCode(
        client
            .answer(ElectLeadersResponseData.class)
            .replicaElectionResults()
            .getFirst()
            .partitionResult()
            .getFirst()
            .errorCode());
  }

  private void node2Leads() {
    scans.end();
    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(2, 2));
  }

  @Test
  void electionEndsWhenThePreferredLeaderHasTakenOver() {
    node2Leads();
    client.send(2, electLeader("scans"));
    node.runMillis(3_000);
    assertThat(client.hasAnswer()).isFalse();

    node.cluster.announce(scans.partitionId(), new LeaderAndEpoch(1, 3));
    node.runMillis(100);

    assertThat(electionResult()).isEqualTo(Errors.NONE);
  }

  @Test
  void electionOfAllPartitionsReportsOnlyThoseThatNeededOne() {
    node.lead("parcels");
    node2Leads();

    client.send(2, new ElectLeadersRequestData().setTopicPartitions(null).setTimeoutMs(2_000));
    node.runMillis(1_100);

    assertThat(client.answer(ElectLeadersResponseData.class).replicaElectionResults())
        .extracting(topic -> topic.topic(), topic -> topic.partitionResult().getFirst().errorCode())
        .containsExactly(tuple("scans", Errors.PREFERRED_LEADER_NOT_AVAILABLE.code()));
  }

  @Test
  void uncleanElectionIsNeverHeld() {
    node2Leads();
    node.cluster.down.add(2);

    client.send(2, electLeader("scans").setElectionType(ElectionType.UNCLEAN.value));

    assertThat(electionResult()).isEqualTo(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    assertThat(node.cluster.commands).isEmpty();
  }

  @Test
  void producersAreDescribedFromTheirLastBatchesWhileThoseAreKept() {
    scans.save(RecordBatches.buildIdempotent(6, 0, new SimpleRecord(10, new byte[1])));
    scans.save(RecordBatches.buildIdempotent(7, 0, new SimpleRecord(20, new byte[1])));
    scans.save(RecordBatches.buildIdempotent(8, 0, new SimpleRecord(30, new byte[1])));
    scans.save(RecordBatches.buildIdempotent(7, 1, new SimpleRecord(40, new byte[1])));
    scans.trimBefore(1, _ -> {});

    client.send(0, describeProducers("scans"));
    node.runMillis(1);

    assertThat(
            client
                .answer(DescribeProducersResponseData.class)
                .topics()
                .iterator()
                .next()
                .partitions()
                .getFirst()
                .activeProducers())
        .extracting(
            ProducerState::producerId, ProducerState::lastSequence, ProducerState::lastTimestamp)
        .containsExactly(tuple(7L, 1, 40L), tuple(8L, 0, 30L));
  }

  @Test
  void logDirectoryHasOnlyTheReplicasOfThisNode() {
    node.lead("elsewhere");
    node.replicas.add(
        new ReplicaStatus(
            scans.partitionId(),
            1,
            1,
            true,
            0,
            5,
            77,
            false,
            false,
            List.of(),
            List.of(),
            0,
            List.of()));

    var folder =
        client
            .ask(
                5,
                new DescribeLogDirsRequestData().setTopics(null),
                DescribeLogDirsResponseData.class)
            .results()
            .getFirst();

    assertThat(folder.usableBytes()).isEqualTo(400);
    assertThat(folder.topics())
        .extracting(topic -> topic.name(), topic -> topic.partitions().getFirst().partitionSize())
        .containsExactly(tuple("scans", 77L));
  }
}
