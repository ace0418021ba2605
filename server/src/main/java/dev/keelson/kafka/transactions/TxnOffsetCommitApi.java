package dev.keelson.kafka.transactions;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.Caller;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.Coordinator;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.ProducerConnection.Challenge;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.security.Signature;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Commits offsets within a transaction: its coordinator names the transaction, and the group's
 * keeps the offsets.
 */
record TxnOffsetCommitApi(
    TransactionRelay relay, Groups groups, Cluster cluster, MetadataWaiters waiters)
    implements Api<TxnOffsetCommitRequestData> {
  /** The only error of this call that kafkajs retries too. */
  private static final Errors TRY_AGAIN = Errors.UNKNOWN_TOPIC_OR_PARTITION;

  private static final short VERSION_OF_KAFKA_PYTHON = 2;

  @Override
  public Signature<TxnOffsetCommitRequestData> signature() {
    return new Signature<>(ApiKeys.TXN_OFFSET_COMMIT, 0, 5, TxnOffsetCommitRequestData::new);
  }

  @Override
  public void handle(Call call, TxnOffsetCommitRequestData request) {

    var holder =
        new Holder(request.transactionalId(), request.producerId(), request.producerEpoch());
    Participants group = Participants.ofGroup(request.groupId());
    boolean joins =
        call.version() > TxnOffsetCommitRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2;
    Coordinator coordinator =
        (asked, done) ->
            relay.send(
                call,
                TransactionRelay.refusalOf(call, holder.id(), request.groupId()),
                asked,
                done);
    Runnable send =
        () ->
            TransactionRelay.connectionOf(call)
                .admit(
                    holder,
                    group,
                    joins,
                    challenge(call, request),
                    coordinator,
                    reply -> {
                      if (reply.error() == Errors.NONE) {
                        commit(call, request, reply.current());
                      } else {
                        call.reply(
                            failed(
                                request,
                                reply.error() == Errors.PRODUCER_FENCED
                                    ? Errors.INVALID_PRODUCER_EPOCH
                                    : reply.error()));
                      }
                    });
    waiters.awaitTopics(
        call,
        () ->
            request.topics().stream()
                .allMatch(topic -> cluster.metadata().topic(topic.name()) != null),
        () -> call.attempt(send));
  }

  /**
   * Any error hangs kafka-python, which names itself only on its first connection. If it is set to
   * an old version, it looks like kafkajs, whose late offsets the coordinator keeps out.
   */
  private Challenge challenge(Call call, TxnOffsetCommitRequestData request) {

    boolean isSpared =
        call.clientHas(Quirk.SKIPS_HANDSHAKE)
            || (!call.client().hasAskedForVersions() && call.version() <= VERSION_OF_KAFKA_PYTHON);

    return isSpared
        ? Challenge.NONE
        : new Challenge(
            TRY_AGAIN,
            List.of((long) request.topics().hashCode()),
            call.shows(Quirk.CLOSES_AT_TIMEOUT));
  }

  private void commit(Call call, TxnOffsetCommitRequestData request, Transaction transaction) {
    var byRight =
        request.topics().stream()
            .collect(
                Collectors.partitioningBy(
                    topic -> call.may(AclOperation.READ, ResourceType.TOPIC, topic.name())));
    TxnOffsetCommitResponseData denied =
        failed(request.setTopics(byRight.get(false)), Errors.TOPIC_AUTHORIZATION_FAILED);
    request.setTopics(byRight.get(true)).setTransactionalId(transaction.name());
    Consumer<TxnOffsetCommitResponseData> answer =
        response -> {
          response.topics().addAll(denied.topics());
          call.reply(response);
        };
    var caller = new Caller("", call.client().host(), call.client().user());
    groups.call(
        request.groupId(),
        caller,
        call.requester(
            List.of(new Call.Right(AclOperation.READ, ResourceType.GROUP, request.groupId()))),
        request,
        TransactionRequests.VERSION,
        GroupReply.to(answer, error -> failed(request, error)));
  }

  /** Not every client retries CONCURRENT_TRANSACTIONS here. */
  private static TxnOffsetCommitResponseData failed(
      TxnOffsetCommitRequestData request, Errors error) {
    return TransactionRequests.answer(
        TransactionRequests.asPlain(request),
        (_, _) ->
            error == Errors.CONCURRENT_TRANSACTIONS ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error);
  }
}
