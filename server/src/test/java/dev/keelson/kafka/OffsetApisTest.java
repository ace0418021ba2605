package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class OffsetApisTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final TestKafkaListener.Wire client = node.connect();

  private static ByteBuffer stampedAt(long... timesMillis) {
    SimpleRecord[] records =
        Arrays.stream(timesMillis)
            .mapToObj(time -> new SimpleRecord(time, new byte[1]))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(Compression.lz4().build(), records).buffer();
  }

  private ListOffsetsPartitionResponse list(long timestamp) {
    client.send(11, listOffsets("scans", timestamp));
    for (int step = 0; step < 600 && !client.hasAnswer(); step++) {
      node.runBackground();
      node.runMillis(1);
    }
    return client.answer(ListOffsetsResponseData.class).topics().getFirst().partitions().getFirst();
  }

  private EpochEndOffset endOfEpoch(int epoch, int knownEpoch) {
    var topic = new OffsetForLeaderTopic().setTopic("scans");
    topic
        .partitions()
        .add(
            new OffsetForLeaderPartition().setLeaderEpoch(epoch).setCurrentLeaderEpoch(knownEpoch));
    var request = new OffsetForLeaderEpochRequestData();
    request.topics().add(topic);
    client.send(2, request);
    node.runMillis(600);
    var response = client.answer(OffsetForLeaderEpochResponseData.class);
    return response.topics().find("scans").partitions().getFirst();
  }

  @Test
  void findsTheVeryRecordByTime() {
    scans.save(stampedAt(10, 20));
    scans.save(stampedAt(30, 50, 40));

    assertThat(list(35).offset()).isEqualTo(3);
    assertThat(list(35).timestamp()).isEqualTo(50);
    assertThat(list(0).offset()).isZero();
    assertThat(list(51).offset()).isEqualTo(-1);
  }

  @Test
  void findsTheFirstRecordWithTheGreatestTimestamp() {
    assertThat(list(ListOffsetsRequest.MAX_TIMESTAMP).offset()).isEqualTo(-1);
    var random = new SplittableRandom(1);
    var times = new ArrayList<Long>();
    for (int round = 0; round < 200; round++) {
      long[] batch = random.longs(3, 0, round % 50 == 49 ? Long.MAX_VALUE : 10 + round).toArray();
      scans.save(stampedAt(batch));
      Arrays.stream(batch).forEach(times::add);
      scans.trimBefore(Math.max(0, times.size() - 20), _ -> {});
      List<Long> kept = times.subList((int) scans.startOffset(), times.size());

      ListOffsetsPartitionResponse found = list(ListOffsetsRequest.MAX_TIMESTAMP);

      assertThat(found.timestamp()).isEqualTo(Collections.max(kept));
      assertThat(found.offset()).isEqualTo(scans.startOffset() + kept.indexOf(found.timestamp()));
    }
  }

  @Test
  void everythingIsLocalAndNothingIsTiered() {
    scans.save(stampedAt(10, 20));
    scans.trimBefore(1, _ -> {});

    assertThat(list(ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP).offset()).isEqualTo(1);
    assertThat(list(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP))
        .isEqualTo(new ListOffsetsPartitionResponse());
  }

  /** The log finds the offsets that a recovery has skipped under the time 0. */
  @Test
  void looksBeyondABatchThatHasNoRecords() {
    ByteBuffer gap = Payload.batch(BatchFilter.gap(0, 1_000));
    RecordBatches.view(gap).setMaxTimestamp(TimestampType.CREATE_TIME, 0);
    scans.save(gap);
    scans.save(stampedAt(20));

    assertThat(list(0).offset()).isEqualTo(1_000);
  }

  @Test
  void neverFindsADeletedRecord() {
    scans.save(stampedAt(50, 10));
    scans.save(stampedAt(20));
    scans.save(stampedAt(60));
    scans.trimBefore(1, _ -> {});

    assertThat(list(5).offset()).isEqualTo(1);
    assertThat(list(50).offset()).isEqualTo(3);
    assertThat(list(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset()).isEqualTo(1);
  }

  @Test
  void leaderThatIsDeposedAndDoesNotKnowItGivesNoEnd() {
    scans.save(batch("a"));
    assertThat(list(ListOffsetsRequest.LATEST_TIMESTAMP).offset()).isEqualTo(1);
    assertThat(endOfEpoch(1, 1).endOffset()).isEqualTo(1);

    scans.deposed = true;

    short notLeader = Errors.NOT_LEADER_OR_FOLLOWER.code();
    assertThat(list(ListOffsetsRequest.LATEST_TIMESTAMP).errorCode()).isEqualTo(notLeader);
    assertThat(endOfEpoch(1, 1).errorCode()).isEqualTo(notLeader);
    assertThat(endOfEpoch(2, -1).errorCode()).isEqualTo(notLeader);
    assertThat(endOfEpoch(2, 2).errorCode()).isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
  }

  @Test
  void searchesEndWithTheClientThatAskedForThem() {
    node.lead("parcels").save(stampedAt(10));
    scans.save(stampedAt(10));
    var both =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(
                    listOffsets("scans", 5).topics().getFirst(),
                    listOffsets("parcels", 5).topics().getFirst()));
    client.send(6, both);
    assertThat(node.background).hasSize(1);

    client.hangUp();
    node.background.remove().run();
    node.runMillis(1);

    assertThat(node.background).isEmpty();
  }
}
