package dev.keelson.kafka.transactions;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.security.Signature;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Adds all the partitions to a transaction, or none. Later versions are only between Kafka's
 * brokers.
 */
record AddPartitionsToTxnApi(TransactionRelay relay, Cluster cluster, MetadataWaiters waiters)
    implements Api<AddPartitionsToTxnRequestData> {
  @Override
  public Signature<AddPartitionsToTxnRequestData> signature() {
    return new Signature<>(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 3, AddPartitionsToTxnRequestData::new);
  }

  @Override
  public void handle(Call call, AddPartitionsToTxnRequestData request) {

    var topics = request.v3AndBelowTopics();
    Origin origin = TransactionRelay.originOf(call);
    waiters.awaitTopics(
        call,
        () ->
            topics.stream()
                .allMatch(
                    topic ->
                        topic.partitions().stream()
                            .allMatch(index -> partitionIdOf(topic.name(), index) >= 0)),
        () -> call.attempt(() -> add(call, request, origin)));
  }

  private void add(Call call, AddPartitionsToTxnRequestData request, Origin origin) {
    var holder =
        new Holder(
            request.v3AndBelowTransactionalId(),
            request.v3AndBelowProducerId(),
            request.v3AndBelowProducerEpoch());
    Errors refusal = TransactionRelay.refusalOf(call, holder.id());
    var partitionIds = new TreeSet<Long>();
    for (var topic : request.v3AndBelowTopics()) {
      for (int index : topic.partitions()) {
        if (refusal == Errors.NONE
            && refusalOf(call, topic.name(), index) != Errors.OPERATION_NOT_ATTEMPTED) {
          answer(call, request, (name, each) -> refusalOf(call, name, each));
          return;
        }
        partitionIds.add(partitionIdOf(topic.name(), index));
      }
    }
    var join =
        TransactionRelay.joinOf(
            call, holder, Participants.ofPartitions(List.copyOf(partitionIds)), origin);
    relay.send(call, refusal, join, reply -> answer(call, request, (_, _) -> reply.error()));
  }

  private Errors refusalOf(Call call, String name, int index) {
    Topic topic = cluster.metadata().topic(name);
    if (!call.rights().allowSomeKey(AclOperation.WRITE, name)
        && !call.may(AclOperation.WRITE, ResourceType.TOPIC, name)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    } else if (topic == null || topic.partitionId(index) < 0) {
      return call.isMetadataConfirmed()
          ? Errors.UNKNOWN_TOPIC_OR_PARTITION
          : Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    return topic.settings().isReadOnly()
        ? Errors.INVALID_TOPIC_EXCEPTION
        : Errors.OPERATION_NOT_ATTEMPTED;
  }

  private long partitionIdOf(String name, int index) {
    Topic topic = cluster.metadata().topic(name);
    return topic == null ? -1 : topic.partitionId(index);
  }

  private static void answer(
      Call call,
      AddPartitionsToTxnRequestData request,
      BiFunction<String, Integer, Errors> errors) {
    var response = new AddPartitionsToTxnResponseData();
    for (var topic : request.v3AndBelowTopics()) {
      var results = new AddPartitionsToTxnTopicResult().setName(topic.name());
      for (int index : topic.partitions()) {
        short code =
            TransactionRelay.codeOf(
                errors.apply(topic.name(), index),
                call.version() >= TransactionRelay.FIRST_VERSION_WITH_FENCED);
        results
            .resultsByPartition()
            .add(
                new AddPartitionsToTxnPartitionResult()
                    .setPartitionIndex(index)
                    .setPartitionErrorCode(code));
      }
      response.resultsByTopicV3AndBelow().add(results);
    }
    call.reply(response);
  }
}
