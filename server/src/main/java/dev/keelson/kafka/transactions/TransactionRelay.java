package dev.keelson.kafka.transactions;

import dev.keelson.cluster.Requester;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.ProducerConnection;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Origin;
import dev.keelson.transaction.Transactions;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Passes a producer's request to its transaction's coordinator, if the client may make it. */
public record TransactionRelay(Loop loop, Transactions transactions) {
  /**
   * The first version of the calls that may be answered with PRODUCER_FENCED, but for
   * InitProducerId.
   */
  static final short FIRST_VERSION_WITH_FENCED = 2;

  private static final long PATIENCE_NANOS = Nanos.seconds(60);
  private static final long PAUSE_NANOS = Nanos.millis(20);

  /**
   * After a move or a broken connection, EndTxn comes on another connection than the transaction's,
   * and is doubted unless a handshake dates it. kafkajs and kafka-python have none, but look up
   * their coordinator first. So they are told to stay on this connection, whose next requests are
   * known to have been sent after the transaction began.
   */
  public static void lookUp(
      Transactions transactions,
      Call call,
      TransactionRequest.Describe question,
      Consumer<TransactionReply> done) {
    call.holdLaterRequests();
    CommitRepeats.of(call).onLookUp();
    transactions.ask(
        question,
        reply ->
            call.attempt(
                () -> {
                  reply.openTransaction().ifPresent(connectionOf(call)::noteLookUp);
                  done.accept(reply);
                }));
  }

  static ProducerConnection connectionOf(Call call) {
    return call.client().asProducer(call.loop());
  }

  /** The older protocol's request to add participants. */
  static TransactionRequest.Join joinOf(
      Call call, TransactionRequest.Holder holder, Participants participants, Origin origin) {
    return new TransactionRequest.Join(
        holder, participants, origin, false, call.client().has(Quirk.CLOSES_AT_TIMEOUT));
  }

  static Origin originOf(Call call) {
    return connectionOf(call).nextOrigin();
  }

  static Errors refusalOf(Call call, String id) {
    if (!call.may(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, id)) {
      return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    }
    return Transactions.isValidId(id) ? Errors.NONE : Errors.INVALID_REQUEST;
  }

  /** As {@link #refusalOf(Call, String)}, for a transaction that commits a group's offsets. */
  static Errors refusalOf(Call call, String id, String group) {
    Errors error = refusalOf(call, id);
    if (error != Errors.NONE) {
      return error;
    } else if (!call.may(AclOperation.READ, ResourceType.GROUP, group)) {
      return Errors.GROUP_AUTHORIZATION_FAILED;
    }
    return group.isEmpty() || group.length() > GroupLimits.NAME_CHARS
        ? Errors.INVALID_GROUP_ID
        : Errors.NONE;
  }

  /** Unless there is a {@code refusal}. A connection has one such request under way at a time. */
  void send(
      Call call, Errors refusal, TransactionRequest request, Consumer<TransactionReply> done) {
    CommitRepeats.of(call).onOtherRequest();
    if (refusal != Errors.NONE) {
      done.accept(TransactionReply.of(refusal));
    } else {
      sendUntil(
          loop.nanos() + (isSentOnlyOnce(call, request) ? PATIENCE_NANOS : 0), call, request, done);
    }
  }

  /** A client that repeats no EndTxn repeats no request to add a participant either. */
  private static boolean isSentOnlyOnce(Call call, TransactionRequest request) {
    return !call.client().has(Quirk.RETRIES_END_OF_TRANSACTION)
        && ((request instanceof TransactionRequest.End end && !end.raisesEpoch())
            || (request instanceof TransactionRequest.Join join
                && !join.origin().equals(Origin.NONE)));
  }

  private void sendUntil(
      long deadlineNanos, Call call, TransactionRequest request, Consumer<TransactionReply> done) {
    sendOnce(
        call,
        request,
        reply -> {
          boolean isAway =
              reply.error() == Errors.NOT_COORDINATOR
                  || reply.error() == Errors.COORDINATOR_LOAD_IN_PROGRESS;
          if (isAway && loop.nanos() < deadlineNanos) {
            loop.schedule(
                PAUSE_NANOS,
                () -> call.attempt(() -> sendUntil(deadlineNanos, call, request, done)));
          } else {
            done.accept(reply);
          }
        });
  }

  private void sendOnce(Call call, TransactionRequest request, Consumer<TransactionReply> done) {
    Requester client =
        switch (request) {
          case TransactionRequest.End end when end.raisesEpoch() -> Requester.NONE;
          case TransactionRequest.Init init -> call.requesterOfTakeOver(init.holder().id());
          default -> call.requester(List.of());
        };
    if (!client.isWaiting().getAsBoolean()) {
      call.finishSilently(); // Its producer may have gone on by another connection.
    } else {
      call.holdLaterRequests();
      loop.runOrFail(
          () -> transactions.ask(request, client, reply -> call.attempt(() -> done.accept(reply))));
    }
  }

  static short codeOf(Errors error, boolean knowsFenced) {
    return (error == Errors.PRODUCER_FENCED && !knowsFenced ? Errors.INVALID_PRODUCER_EPOCH : error)
        .code();
  }
}
