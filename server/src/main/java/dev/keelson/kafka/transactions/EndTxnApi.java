package dev.keelson.kafka.transactions;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.security.Signature;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;

/**
 * Commits or aborts a transaction. An abort is answered once it is saved, and a commit once its
 * markers are too, or have been awaited for long.
 *
 * @param repeatsCommits see {@link CommitRepeats}
 */
record EndTxnApi(TransactionRelay relay, boolean repeatsCommits) implements Api<EndTxnRequestData> {
  @Override
  public Signature<EndTxnRequestData> signature() {
    return new Signature<>(ApiKeys.END_TXN, 0, 5, EndTxnRequestData::new);
  }

  @Override
  public void handle(Call call, EndTxnRequestData request) {
    if (repeatsCommits
        && request.committed()
        && TransactionRelay.refusalOf(call, request.transactionalId()) == Errors.NONE
        && CommitRepeats.of(call).wantsRepeat(call, holderOf(request))) {
      answer(call, TransactionReply.of(Errors.CONCURRENT_TRANSACTIONS));
    } else {
      ask(call, request, TransactionRelay.originOf(call));
    }
  }

  private static Holder holderOf(EndTxnRequestData request) {
    return new Holder(request.transactionalId(), request.producerId(), request.producerEpoch());
  }

  private void ask(Call call, EndTxnRequestData request, Origin origin) {
    Holder holder = holderOf(request);
    boolean raisesEpoch = call.version() > EndTxnRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2;
    relay.send(
        call,
        TransactionRelay.refusalOf(call, holder.id()),
        new TransactionRequest.End(holder, request.committed(), raisesEpoch, origin),
        reply -> {
          boolean isDoubted = reply.openMillis() >= 0;
          if (isDoubted && TransactionRelay.connectionOf(call).vouchesForEnd(reply)) {
            ask(call, request, TransactionRelay.originOf(call));
          } else if (isDoubted) {
            // A living client repeats its request on a new connection, which can vouch for it.
            call.disconnect("its request may belong to an earlier transaction");
          } else if (!raisesEpoch && hasAborted(call, request, reply)) {
            // In a new epoch no late write can pass for the next transaction's.
            boolean renews = call.client().has(Quirk.RENEWS_EPOCH_AT_ABORT);
            answer(call, TransactionReply.of(renews ? Errors.UNKNOWN_PRODUCER_ID : Errors.NONE));
          } else {
            answer(call, reply);
          }
        });
  }

  /**
   * The coordinator refuses an abort that follows a commit, since it may mean the same transaction.
   * From some clients it can only mean the next, none of which has reached the coordinator.
   */
  private static boolean hasAborted(Call call, EndTxnRequestData request, TransactionReply reply) {
    return !request.committed()
        && (reply.error() == Errors.NONE
            || (reply.error() == Errors.INVALID_TXN_STATE
                && call.client().has(Quirk.NEVER_ABORTS_A_COMMIT)));
  }

  private static void answer(Call call, TransactionReply reply) {
    boolean knowsFenced = call.version() >= TransactionRelay.FIRST_VERSION_WITH_FENCED;
    call.reply(
        new EndTxnResponseData()
            .setErrorCode(TransactionRelay.codeOf(reply.error(), knowsFenced))
            .setProducerId(reply.current().producerId())
            .setProducerEpoch(reply.current().epoch()));
  }
}
