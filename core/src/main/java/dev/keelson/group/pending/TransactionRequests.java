package dev.keelson.group.pending;

import dev.keelson.partition.Transaction;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * A group's coordinator takes only Kafka's messages. So a transaction's offsets travel there in a
 * TxnOffsetCommit, and its marker in an EndTxn. In place of the transactional ID they have the
 * {@link Transaction}'s name, and the marker then has the group's.
 */
public final class TransactionRequests {
  public static final short VERSION = 3;

  private TransactionRequests() {}

  public static EndTxnRequestData marker(String group, Transaction transaction, boolean commits) {
    return new EndTxnRequestData()
        .setTransactionalId(transaction.name() + group)
        .setCommitted(commits);
  }

  public static String groupOf(EndTxnRequestData marker) {
    return marker.transactionalId().substring(Transaction.NAME_CHARS);
  }

  /** The same offsets from the same member, as they are checked outside a transaction. */
  public static OffsetCommitRequestData asPlain(TxnOffsetCommitRequestData request) {
    var plain =
        new OffsetCommitRequestData()
            .setGroupId(request.groupId())
            .setMemberId(request.memberId())
            .setGroupInstanceId(request.groupInstanceId())
            .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch());
    for (var topic : request.topics()) {
      var partitions =
          topic.partitions().stream()
              .map(
                  each ->
                      new OffsetCommitRequestPartition()
                          .setPartitionIndex(each.partitionIndex())
                          .setCommittedOffset(each.committedOffset())
                          .setCommittedLeaderEpoch(each.committedLeaderEpoch())
                          .setCommittedMetadata(each.committedMetadata()));
      plain
          .topics()
          .add(
              new OffsetCommitRequestTopic()
                  .setName(topic.name())
                  .setPartitions(partitions.toList()));
    }
    return plain;
  }

  /** The answer that gives each partition its error. */
  public static TxnOffsetCommitResponseData answer(
      OffsetCommitRequestData request,
      BiFunction<String, OffsetCommitRequestPartition, Errors> errors) {
    var response = new TxnOffsetCommitResponseData();
    for (var topic : request.topics()) {
      var results = new TxnOffsetCommitResponseTopic().setName(topic.name());
      for (var each : topic.partitions()) {
        results
            .partitions()
            .add(
                new TxnOffsetCommitResponsePartition()
                    .setPartitionIndex(each.partitionIndex())
                    .setErrorCode(errors.apply(topic.name(), each).code()));
      }
      response.topics().add(results);
    }
    return response;
  }
}
